package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorruptInstallationScenarioTest extends ThreeReplicaFixture {
    /** An election lets the load accept any checkpoint, and the installed one replaces the log before it is found corrupt. */
    @Test
    void replicaDiscardsAnOlderStateThatItsNewLogDoesNotContinue() {
        c.eraseDisk();
        for (int count = 0; count < 12; count++) {
            scenario.commitFills(5);
            scenario.submitCommand(new Checkpoint());
        }
        cluster.runFor(Duration.ofSeconds(1));
        c.start();
        c.getProcess().throttleThreads("store-recovery", Duration.ofMillis(20).toNanos());
        cluster.runUntil(
                "the download", () -> !c.getDisk().listFiles("installation").isEmpty());
        cluster.awaitResult(scenario.client.callAsOperator(operator -> operator.transferLeadership(b.getId())));
        cluster.runUntil(
                "the installation", () -> c.getDisk().listFiles("installation").isEmpty());

        c.getProcess().stallThreads("history-reader", Duration.ofSeconds(1).toNanos());
        cluster.runFor(Duration.ofMillis(800));
        c.getDisk().listFiles("history").forEach(name -> c.flipBit(name, 800));
        List<String> names = c.getDisk().listFiles("checkpoints");
        names.forEach(name -> c.flipBit(name, 800));
        cluster.awaitHealthyReplicas();

        assertThat(names).isNotEmpty();
        assertThat(c.isHealthy()).isTrue();
    }
}
