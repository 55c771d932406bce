"""Reads files of rows, outside the daemon."""

from meshwell.importer.options import ReadOptions
from meshwell.importer.reader import FileRows, open_file_reader, read_file

__all__ = ["FileRows", "ReadOptions", "open_file_reader", "read_file"]
