package io.ruthven.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.runtime.Agent;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutReporterTest {
    private static final Result APPLIED = Result.ofApplied(11);

    private final QueueLoop loop = new QueueLoop();
    private final DivergedCopies diverged = new DivergedCopies((slice, description) -> {});
    private final List<List<Integer>> sentSlices = new ArrayList<>();
    private final List<SlicePiece> reportedPieces = new ArrayList<>();

    @Test
    void reportsFinishedPiecesWithoutWaitingForTheRest() {
        CutReporter reporter = createReporter(52, slices -> APPLIED);

        addPieces(reporter, 0, 2);
        loop.runTasks();
        assertThat(sentSlices).containsExactly(List.of(0, 1));
        assertThat(reportedPieces).isEmpty();

        addPieces(reporter, 2, 52);
        assertThat(sentSlices).extracting(List::size).containsExactly(2, SliceReport.MAX_PIECE_COUNT, 2);
        loop.runTasks();
        assertThat(reportedPieces).hasSize(52);
    }

    @Test
    void repeatsAReportUntilTheLogHasDecidedIt() {
        Queue<Result> results = new ArrayDeque<>(
                List.of(Result.ofUnknown(Reason.TIMEOUT), Result.ofUnknown(Reason.TIMEOUT), Result.ofDuplicate(10)));

        addPieces(createReporter(1, slices -> results.remove()), 0, 1);
        loop.runTasks();

        assertThat(sentSlices).containsExactly(List.of(0), List.of(0), List.of(0));
        assertThat(reportedPieces).hasSize(1);
    }

    @Test
    void refusedReportStopsOnlyTheCopyThatDiffers() {
        addPieces(createReporter(3, slices -> slices.contains(1) ? Result.ofConflict(10) : APPLIED), 0, 3);
        loop.runTasks();

        assertThat(sentSlices).containsExactly(List.of(0, 1, 2), List.of(0), List.of(1), List.of(2));
        assertThat(IntStream.range(0, 3).filter(slice -> diverged.findDescription(slice) != null))
                .containsExactly(1);
    }

    @Test
    void staleIncarnationIsFatal() {
        addPieces(createReporter(1, slices -> Result.ofRejected(Reason.STALE_INCARNATION)), 0, 1);

        assertThatThrownBy(loop::runTasks).isInstanceOf(SupersededException.class);
    }

    private CutReporter createReporter(int pieceCount, Function<List<Integer>, Result> decider) {
        Function<Command, CompletableFuture<Result>> submitter = command -> {
            List<Integer> slices = ((SliceReport) command)
                    .pieces().stream().map(SlicePiece::slice).toList();
            sentSlices.add(slices);
            return CompletableFuture.completedFuture(decider.apply(slices));
        };
        RegisterShard registration = new RegisterShard(4, "rack", new UUID(1, 1), 1);
        return new CutReporter(
                new CutReporter.Context(loop, submitter, registration, diverged),
                10,
                pieceCount,
                reportedPieces::addAll);
    }

    private static void addPieces(CutReporter reporter, int firstSlice, int endSlice) {
        for (int slice = firstSlice; slice < endSlice; slice++) {
            reporter.addPiece(new SlicePiece(slice, PieceHash.ofDigest(new byte[32]), new SliceSummary(0, 0, 0)), 0);
        }
    }

    /** Runs tasks and timers in the order of submission. */
    private static final class QueueLoop implements EventLoop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();

        void runTasks() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            tasks.add(task);
        }

        @Override
        public void addAgent(Agent agent) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
            throw new UnsupportedOperationException();
        }
    }
}
