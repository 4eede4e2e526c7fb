package io.ruthven.simulator;

import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.AfterEach;

/** A {@link Scenario} with three voters, of which A leads at first. Each test ends with the final audit. */
abstract class ThreeReplicaFixture {
    final Scenario scenario = new Scenario(3);
    final SimulatedCluster cluster = scenario.cluster;
    final SimulatedReplica a = scenario.leader;
    final SimulatedReplica b = scenario.followers.get(0);
    final SimulatedReplica c = scenario.followers.get(1);

    @AfterEach
    void auditCluster() {
        scenario.auditCluster();
    }
}
