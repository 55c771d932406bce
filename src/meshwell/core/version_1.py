from meshwell.migrations.version_1 import add_round_offset

__all__ = ["add_round_offset"]
