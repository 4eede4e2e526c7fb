package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import io.ruthven.server.cut.CutSettings;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowArchiveScenarioTest extends ThreeReplicaFixture {
    private static final int MAX_REBUILD_COUNT = CutSettings.createSmall().maxCutsInProgress();

    @Test
    void pastCutOfAnOpenDateCompletesWhileRebuildsFromTheArchiveFillEveryLimit() {
        cluster.restartWithArchive();
        List<Long> closedPositions = IntStream.range(0, MAX_REBUILD_COUNT / 2)
                .mapToObj(index -> scenario.submitCommand(scenario.createFill()).position())
                .toList();
        List<Cut> closedCuts = IntStream.range(0, 2 * MAX_REBUILD_COUNT)
                .mapToObj(index -> cluster.awaitResult(scenario.client.createCut("closed-" + index))
                        .orElseThrow())
                .toList();
        for (int day = 0; day < 2; day++) {
            scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
            scenario.workload.getGenerator().advanceTradeDate();
        }
        scenario.submitCommand(new Checkpoint());
        long openPosition = scenario.submitCommand(scenario.createFill()).position();
        cluster.runFor(Duration.ofSeconds(1));

        cluster.getReplicas()
                .forEach(replica -> replica.getProcess()
                        .stallThreads("replay-archive", Duration.ofSeconds(20).toNanos()));
        closedPositions.forEach(position -> assertThat(
                        scenario.submitCommand(new CreatePastCut("past-" + position, position))
                                .isSuccess())
                .isTrue());
        List<CompletableFuture<Optional<Cut>>> downloads = closedCuts.stream()
                .limit(MAX_REBUILD_COUNT)
                .map(cut -> scenario.client.fetchCut(cut.getHeader().position()))
                .toList();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.awaitResult(scenario.client.createCutAt("open", openPosition)))
                .isPresent();
        assertThat(downloads).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void scanOfOpenDatesSkipsTheArchivedDatesAfterAMistypedYear() {
        cluster.restartWithArchive();
        LocalDate mistypedDate = scenario.workload.getGenerator().getTradeDate().plusYears(36);
        List<Long> expected = new ArrayList<>();
        for (int day = 0; day < 7; day++) {
            if (day % 3 == 0) {
                expected.add(scenario.submitCommand(Fill.of(
                                new FillId(mistypedDate, 1, "typo-" + day), 1, 1, BigDecimal.ONE, BigDecimal.TEN))
                        .position());
            }
            scenario.commitFills(1);
            scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
            scenario.workload.getGenerator().advanceTradeDate();
        }
        long lastPosition = scenario.submitCommand(new Checkpoint()).position();
        cluster.runFor(Duration.ofSeconds(3));
        Runnable endOutage = cluster.findArchive().orElseThrow().startOutage();
        cluster.getReplicas().forEach(SimulatedReplica::restart);
        cluster.runFor(Duration.ofSeconds(3));

        Query.History query = new Query.History(expected.get(0), lastPosition, HistoryFilter.ofDate(mistypedDate));
        List<Long> positions = new ArrayList<>();
        while (query.fromPosition() <= lastPosition) {
            HistoryPage page = HistoryPage.decode(
                    cluster.awaitResult(scenario.client.getUncheckedClient().query(query))
                            .value());
            page.entries().forEach(entry -> positions.add(entry.position()));
            query = query.resumeAt(page.nextPosition(), page.nextRecordIndex());
        }

        assertThat(positions).isEqualTo(expected);
        endOutage.run();
    }
}
