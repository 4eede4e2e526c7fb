package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CutRequestScenarioTest {
    private final Scenario scenario = new Scenario(3);

    @Test
    void equalRequestsOfOneConnectionDoNotWaitForEachOther() {
        scenario.commitFills(3);
        long startNs = getNowNs();
        scenario.commitFills(10);
        long tenCommitsNs = getNowNs() - startNs;

        startNs = getNowNs();
        List<CompletableFuture<Result>> requests = Stream.generate(
                        () -> scenario.client.submitCommand(new CreateCut("report", "")))
                .limit(50)
                .toList();
        List<Result> results =
                requests.stream().map(scenario.cluster::awaitResult).toList();

        assertThat(getNowNs() - startNs).isLessThan(tenCommitsNs);
        assertThat(results.get(0).status()).isEqualTo(Status.APPLIED);
        assertThat(results.subList(1, results.size()))
                .containsOnly(Result.ofDuplicate(results.get(0).position()));
    }

    private long getNowNs() {
        return scenario.cluster.getScheduler().getNowNs();
    }
}
