package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.PreparedBatch;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replica sends no heartbeat while it applies a log entry. */
class PendingAmendmentEntryTest {
    private static final int FILL_COUNT = 1000;
    private static final int CORRECTIONS_PER_FILL = 10;

    private final NavigableSet<Long> entryEndPositions = new ConcurrentSkipListSet<>();

    @Test
    void entryEndsAfterABatchThatAttachesManyPendingAmendments() {
        try (InProcessCluster cluster = new InProcessCluster(new ReplicaListener() {
            @Override
            public void onEntryApplied(LogEntry entry, long position) {
                entryEndPositions.add(position);
            }
        })) {
            long startPosition = submitCommands(
                    cluster,
                    IntStream.range(0, FILL_COUNT * CORRECTIONS_PER_FILL)
                            .mapToObj(PendingAmendmentEntryTest::createCorrection));
            long endPosition =
                    submitCommands(cluster, IntStream.range(0, FILL_COUNT).mapToObj(index -> createFill("f" + index)));

            assertThat(entryEndPositions.subSet(startPosition, false, endPosition, true))
                    .isNotEmpty()
                    .map(position -> position - entryEndPositions.lower(position))
                    .allMatch(commandCount -> commandCount
                            <= PreparedBatch.MAX_COMMAND_COUNT
                                    + StateMachine.ATTACHMENTS_PER_ENTRY / CORRECTIONS_PER_FILL);
        }
    }

    private static long submitCommands(InProcessCluster cluster, Stream<Command> commands) {
        List<CompletableFuture<Result>> results =
                commands.toList().stream().map(cluster.getClient()::submit).toList();
        assertThat(results).allMatch(result -> result.join().isSuccess());
        return results.get(results.size() - 1).join().position();
    }

    private static Correction createCorrection(int index) {
        Fill fill = createFill("f" + index % FILL_COUNT);
        return new Correction(createFill("c" + index).id(), fill.id(), fill.execution());
    }

    private static Fill createFill(String text) {
        return Fill.of(new FillId(LocalDate.of(2026, 3, 3), 1, text), 1, 1, BigDecimal.ONE, BigDecimal.ONE);
    }
}
