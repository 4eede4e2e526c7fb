package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.SetRetention;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastCutScenarioTest extends ThreeReplicaFixture {
    @Test
    void pastCutsThatWaitForRebuildsDelayNoFillOfTheirClient() {
        scenario.commitFills(10);
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getReplicas()
                .forEach(replica -> replica.getProcess()
                        .stallThreads("render", Duration.ofSeconds(5).toNanos()));
        long position = cluster.getModel().getPosition();
        for (int offset = 1; offset <= 8; offset++) {
            var unused = scenario.client.createCutAt("past-" + offset, position - offset);
        }
        cluster.runFor(Duration.ofMillis(200));

        long startNs = cluster.getScheduler().getNowNs();
        scenario.commitFills(1);

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(100));
    }

    /** With later cuts, a checkpoint moves the first one to the stored catalog. */
    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void pastCutAtARetainedCutOutlastsTheRetentionPeriod(int laterCutCount) {
        long position = scenario.submitCommand(new CreateCut("first", "")).position();
        for (int index = 0; index < laterCutCount; index++) {
            assertThat(cluster.awaitResult(scenario.client.createCut("later-" + index)))
                    .isPresent();
        }
        scenario.submitCommand(new Checkpoint());
        assertThat(cluster.awaitResult(scenario.client.createCutAt("past", position)))
                .isPresent();

        scenario.submitCommand(new SetRetention(1));
        cluster.runFor(Duration.ofSeconds(3));
        scenario.commitFills(1);
        scenario.submitCommand(new Checkpoint());

        assertThat(cluster.awaitResult(scenario.client.listCuts()).orElseThrow().value())
                .map(cut -> cut.position())
                .containsExactly(position);
    }
}
