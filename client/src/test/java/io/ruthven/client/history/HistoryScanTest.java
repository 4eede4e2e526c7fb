package io.ruthven.client.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.Awaiter;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryScanTest {
    private static final int RECORDS_PER_PAGE = 1000;
    private static final int POSITION_COUNT = 4000;

    private final List<CompletableFuture<HistoryScan.Page<List<Long>>>> requests = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100})
    void readsEachRecordOnceAndSeveralPagesAheadHoweverDenseThePositionsAre(int recordCount) {
        // One position takes several pages.
        LongToIntFunction recordCounts = position -> position == 500 ? 3 * RECORDS_PER_PAGE : recordCount;
        HistoryScan<List<Long>> scan = new HistoryScan<>(
                new Query.History(1, POSITION_COUNT, HistoryFilter.ofRows(0, 0, false)), Awaiter.BLOCKING, query -> {
                    requests.add(CompletableFuture.completedFuture(readPage(query, recordCounts)));
                    return requests.get(requests.size() - 1);
                });

        List<Long> positions = new ArrayList<>();
        int pageCount = 0;
        int prefetchedCount = 0;
        while (scan.hasNext()) {
            int requestCount = requests.size();
            List<Long> page = scan.next();
            positions.addAll(page);
            pageCount++;
            // A page that depends on the previous one is the last that was requested.
            prefetchedCount += requests.subList(0, Math.max(0, requestCount - 1)).stream()
                            .anyMatch(request -> request.join().contents().equals(page))
                    ? 1
                    : 0;
        }

        assertThat(positions)
                .isEqualTo(LongStream.rangeClosed(1, POSITION_COUNT)
                        .boxed()
                        .flatMap(position -> Collections.nCopies(recordCounts.applyAsInt(position), position).stream())
                        .toList());
        assertThat(prefetchedCount).isGreaterThanOrEqualTo((pageCount - 10) * 2 / 3);
        assertThat(requests).hasSizeLessThan(2 * pageCount + 50);
    }

    private static HistoryScan.Page<List<Long>> readPage(Query.History query, LongToIntFunction recordCounts) {
        List<Long> positions = new ArrayList<>();
        long position = query.fromPosition();
        int recordIndex = query.fromRecordIndex();
        while (position <= query.toPosition() && positions.size() < RECORDS_PER_PAGE) {
            positions.add(position);
            if (++recordIndex == recordCounts.applyAsInt(position)) {
                position++;
                recordIndex = 0;
            }
        }
        return new HistoryScan.Page<>(query, positions, position, recordIndex);
    }
}
