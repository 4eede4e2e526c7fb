"""Failover between replicas whose responses are scripted."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from ruthven import RequestError, _transport


def send_request(monkeypatch: pytest.MonkeyPatch, outcomes: list[object]) -> object:
    monkeypatch.setattr(
        _transport, "load_config", Mock(return_value=Mock(replica_names={name: name for name in "abc"}))
    )
    transport = _transport.Transport(Path("unused"), Mock(), 60)
    monkeypatch.setattr(transport, "_send_attempt", Mock(side_effect=outcomes))
    return transport.send_request("/", None, lambda response: (transport.address, response))


@pytest.mark.parametrize("code", ["wrong_cluster", "unauthenticated"])
def test_refusal_counts_only_from_a_majority(monkeypatch: pytest.MonkeyPatch, code: str) -> None:
    refusal = RequestError(code, "refused")
    assert send_request(monkeypatch, [refusal, "answer"]) == ("b", "answer")
    with pytest.raises(RequestError, match="refused"):
        send_request(monkeypatch, [refusal, refusal, "answer"])
