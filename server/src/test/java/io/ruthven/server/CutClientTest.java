package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.cut.CutFailedException;
import io.ruthven.client.cut.DownloadProgress;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CutClientTest {
    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    @AutoClose
    private final RuthvenClient client = CLUSTER.openClient(InProcessCluster.READER);

    @Test
    void reportsProgressUpToTheLastPart() {
        List<DownloadProgress> reports = new CopyOnWriteArrayList<>();
        client.getCutClient().setProgressListener(reports::add);

        try (Cut cut = client.getCutClient().createCut("progress", "", 1).join()) {
            int partCount = cut.getManifest().getPartCount();
            assertThat(reports).endsWith(new DownloadProgress(cut.getPosition(), partCount, partCount));
        }
    }

    @Test
    void newCutHasFormat2AndARepeatedRequestKeepsFormat1() {
        List<DownloadProgress> reports = new CopyOnWriteArrayList<>();
        client.getCutClient().setProgressListener(reports::add);
        try (Cut cut = client.getCutClient().createCut("default", "").join()) {
            assertThat(cut.getFormatVersion()).isEqualTo(2);
            assertThat(reports).isNotEmpty();
        }
        try (Cut first = client.getCutClient().createCut("repeated", "", 1).join();
                Cut repeated = client.getCutClient().createCut("repeated", "").join()) {
            assertThat(repeated.getChecksum()).isEqualTo(first.getChecksum());
        }
    }

    @Test
    void cursorScalesQuantityAndCash() {
        CLUSTER.applyCommand(CLUSTER.createFill(1));

        try (Cut cut = client.getCutClient().createCut("scaled", "").join()) {
            RowCursor cursor = cut.openCursor();
            assertThat(cursor.advance()).isTrue();
            assertThat(cursor.getDecimalQuantity()).isEqualTo("1");
            assertThat(cursor.getDecimalCash()).isEqualTo("-10");
        }
    }

    @Test
    void failureCarriesThePosition() {
        assertThatThrownBy(client.getCutClient().getCut(1)::join)
                .cause()
                .isInstanceOfSatisfying(
                        CutFailedException.class,
                        failure -> assertThat(failure.getPosition()).isEqualTo(1));
    }

    @Test
    void furtherInstancesStartNoThread() {
        new CutClient(client, 2).close();
        Set<Thread> existing = Thread.getAllStackTraces().keySet();

        new CutClient(client, 2).close();

        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().startsWith("cut-"))
                .isNotEmpty()
                .isSubsetOf(existing);
    }

    @Test
    void cutNamesAMarksVersionThatAnUndecidedLoadUnloads() {
        RuthvenClient administrator = CLUSTER.getClient();
        IntStream.range(0, 16).forEach(index -> loadMarks("version-" + index).join());

        // On the event loop, both calls share one frame.
        Result result = CompletableFuture.completedFuture("newest")
                .thenComposeAsync(
                        name -> loadMarks(name)
                                .thenCombine(
                                        administrator.submit(new CreateCut("oldest-marks", "version-0")),
                                        (load, cut) -> cut),
                        administrator.getLoop())
                .join();

        assertThat(result.reason()).isEqualTo(Reason.NONE);
        assertThat(client.getCutClient()
                        .getCut(result.position())
                        .join()
                        .getHeader()
                        .marksVersion())
                .isEqualTo("version-0");
    }

    private static CompletableFuture<Result> loadMarks(String name) {
        return ReferenceDataLoader.loadMarks(
                CLUSTER.getClient(), MarksVersion.of(name, List.of(new Mark(1, BigDecimal.TEN)), List.of()));
    }
}
