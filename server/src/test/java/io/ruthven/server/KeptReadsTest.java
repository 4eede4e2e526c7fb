package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.Clock;
import io.ruthven.server.read.KeptReads;
import io.ruthven.server.read.ReadLimits;
import io.ruthven.server.read.SliceSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeptReadsTest {
    private static final int ROW_COUNT = 20_000;
    private static final int SLICE_COUNT = 256;
    private static final int READ_AHEAD_BYTES = 20_000;
    private static final long IDLE_TIMEOUT_NS = 1000;
    private static final Selection.Rows SELECTION = new Selection.Rows("", 1, false);
    private static final ReadKey KEY = new ReadKey(5, 9, SELECTION);

    private final Slice slice = new Slice(new PagePool());
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int openSnapshotCount;
    private long nowNs;

    @BeforeEach
    void changeAllRows() {
        for (int accountId = 1; accountId <= ROW_COUNT; accountId++) {
            slice.addDelta(RowKey.pack(accountId, 1), 1, 0, 1, 0, 1);
        }
    }

    @Test
    void longAnswerIsEncodedOnlyAheadOfItsClient() {
        KeptReads reads = openRead(Long.MAX_VALUE);
        int pageIndex = 0;
        while (!fetchPage(reads, pageIndex++).isLast()) {
            assertThat(reads.getKeptBytes()).isLessThan(2 * READ_AHEAD_BYTES);
        }

        assertThat(pageIndex).isGreaterThan(8);
        assertThat(openSnapshotCount).isZero();
        sendQuery(reads, Query.ReadPages.createRelease(KEY));
        assertThat(reads.getKeptBytes()).isZero();
    }

    @Test
    void writesMakeItEncodeTheRestAndCloseTheSnapshot() {
        ReadPage expected = fetchPage(openRead(Long.MAX_VALUE), 7);
        openSnapshotCount = 0;
        KeptReads reads = openRead(Long.MAX_VALUE);
        assertThat(openSnapshotCount).isOne();

        changeAllRows();
        handleTimeouts(reads);

        assertThat(openSnapshotCount).isZero();
        assertThat(fetchPage(reads, 7).entries()).isEqualTo(expected.entries());
    }

    @Test
    void readThatExceedsTheLimitIsDropped() {
        KeptReads reads = openRead(4 * READ_AHEAD_BYTES);
        changeAllRows();
        handleTimeouts(reads);

        assertDropped(reads);
    }

    @Test
    void readIsDroppedOnlyAfterItsLastRequest() {
        KeptReads reads = openRead(Long.MAX_VALUE);
        nowNs += IDLE_TIMEOUT_NS;
        sendQuery(reads, new Query.ReadPages(KEY, List.of(), 0, false));
        nowNs += IDLE_TIMEOUT_NS;
        handleTimeouts(reads);
        assertThat(openSnapshotCount).isOne();

        nowNs++;
        handleTimeouts(reads);
        assertDropped(reads);
    }

    @Test
    void pagesOfAnotherKeyOrSliceAndPassedPagesAreNotFound() {
        KeptReads reads = openRead(Long.MAX_VALUE);
        fetchPage(reads, 1);
        for (Query.ReadPages query : List.of(
                new Query.ReadPages(KEY, List.of(0), 0, false),
                new Query.ReadPages(KEY, List.of(0, 1), 1, false),
                new Query.ReadPages(new ReadKey(KEY.readId(), KEY.position(), false), List.of(0), 1, false),
                new Query.ReadPages(new ReadKey(6, KEY.position(), true), List.of(0), 1, false),
                new Query.ReadPages(KEY, List.of(0), 1000, false))) {
            assertNotFound(sendQuery(reads, query));
        }
    }

    private KeptReads openRead(long maxKeptBytes) {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNs() {
                return nowNs;
            }

            @Override
            public long getEpochMicros() {
                return nowNs / 1000;
            }

            @Override
            public void sleepNs(long durationNs) {}
        };
        KeptReads reads = new KeptReads(
                "server", new ReadLimits(maxKeptBytes, READ_AHEAD_BYTES, 100_000, IDLE_TIMEOUT_NS), tasks::add, clock);
        SliceSnapshot snapshot = slice.takeSnapshot();
        SliceSource source = new SliceSource(
                0,
                () -> new RowEncoder(SELECTION, snapshot.rows(), snapshot::accounts, RowScan::getScales),
                snapshot.rows());
        openSnapshotCount++;
        reads.addRead(KEY, new Watermark(KEY.position(), 1), SLICE_COUNT, List.of(source), () -> openSnapshotCount--);
        runTasks();
        return reads;
    }

    private void assertDropped(KeptReads reads) {
        assertThat(openSnapshotCount).isZero();
        assertThat(reads.getKeptBytes()).isZero();
        assertNotFound(sendQuery(reads, new Query.ReadPages(KEY, List.of(0), 0, false)));
    }

    private static void assertNotFound(Response response) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.NOT_FOUND));
    }

    private ReadPage fetchPage(KeptReads reads, int pageIndex) {
        Response.Answer answer =
                (Response.Answer) sendQuery(reads, new Query.ReadPages(KEY, List.of(0), pageIndex, false));
        return ReadPage.decodeAll(answer.fragment()).get(0);
    }

    private Response sendQuery(KeptReads reads, Query.ReadPages query) {
        List<Response> responses = new ArrayList<>();
        reads.answerPages(query, (response, onCopied) -> responses.add(response));
        runTasks();
        assertThat(responses).hasSize(1);
        return responses.get(0);
    }

    private void handleTimeouts(KeptReads reads) {
        reads.handleTimeouts(nowNs);
        runTasks();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
