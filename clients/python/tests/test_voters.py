"""What a client learns from the header ``Ruthven-Voters``."""

import json
from unittest.mock import Mock

from ruthven._config import Config
from ruthven._voters import VoterDirectory

_CONFIG = Config({"127.0.0.1:1": "replica-1", "127.0.0.1:92": "replica-2"}, None, None, {})


def format_header(index: int, voter_ids: list[int], removed_ids: list[int], host: str = "127.0.0.1") -> str:
    addresses = {voter_id: f"{host}:{voter_id}" for voter_id in voter_ids}
    return json.dumps({"index": index, "leader": 2, "http_addresses": addresses, "removed": removed_ids})


def test_only_the_leader_can_undo_a_change() -> None:
    voters = VoterDirectory()
    voters.update_voters(format_header(9, [2, 3, 4], [1]), "replica-3")
    voters.update_voters(format_header(0, [1, 2, 3], []), "replica-1")
    assert list(voters.merge_replica_names(_CONFIG)) == ["127.0.0.1:92", "127.0.0.1:3", "127.0.0.1:4"]
    voters.update_voters(format_header(0, [1, 2, 3], []), "replica-2")
    assert list(voters.merge_replica_names(_CONFIG)) == ["127.0.0.1:1", "127.0.0.1:92", "127.0.0.1:3"]


def test_address_of_another_machine_needs_tls() -> None:
    voters = VoterDirectory()
    voters.update_voters(format_header(0, [3], [], "host.invalid"), "replica-2")
    assert voters.merge_replica_names(_CONFIG) == _CONFIG.replica_names
    assert voters.merge_replica_names(Config({}, None, Mock(), {})) == {"host.invalid:3": "replica-3"}
