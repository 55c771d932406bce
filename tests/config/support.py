from meshwell.config import MEMBER_FILE_NAME, save_alliance
from meshwell.config.building import build_alliance
from meshwell.config.creation import create_member


def create_card(root, member_id, **options):
    options = {"advertised_address": "127.0.0.1:7400", "declared_rate": 10, **options}
    return create_member(root / member_id, member_id, **options)


def get_config_path(root, member_id):
    return root / member_id / MEMBER_FILE_NAME


def distribute_alliance(root, alliance):
    for entry in alliance.members:
        save_alliance(alliance, root / entry.id / "alliance.json")
    return alliance


def create_alliance(root, member_ids=("alder", "birch", "cedar")):
    cards = [create_card(root, member_id) for member_id in member_ids]
    return distribute_alliance(root, build_alliance(cards))
