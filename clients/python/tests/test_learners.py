"""Reads, cuts and the live book through learners."""

import signal
from pathlib import Path

import pytest
from local_cluster import start_cluster

from ruthven import Client, ConfigError, LiveBook, UnavailableError


def test_client_of_a_site_fails_over_among_its_learners(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--replicas=1", "--learners=2") as cluster:
        cluster.load_csv("accounts", "account_id,name", ["1,one"])
        cluster.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1"])
        with Client(cluster.config_file, site="main") as client, Client(cluster.config_file) as voters:
            book = LiveBook(client, client.create_cut())
            cluster.send_signal(2, signal.SIGKILL)
            cluster.load_fills(["a,1,1,10,1.5"])
            cut = client.create_cut()
            book.verify(cut)
            assert book.read_positions(1).rows == client.read_positions(1).rows == voters.read_positions(1).rows != []
            assert voters.get_cut(cut.position).checksum == cut.checksum

        with Client(cluster.config_file, replica_id=2, timeout=0.2) as client, pytest.raises(UnavailableError):
            client.read_positions(1)
        with pytest.raises(ConfigError, match="in site paris"):
            Client(cluster.config_file, site="paris")
