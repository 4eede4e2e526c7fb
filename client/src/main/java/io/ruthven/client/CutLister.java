package io.ruthven.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Lists the retained cuts page by page, so that memory does not grow with their number. Every method blocks. */
public record CutLister(RuthvenClient client, Awaiter awaiter) {
    public CutLister(RuthvenClient client) {
        this(client, Awaiter.BLOCKING);
    }

    /** Returns a page without cuts, for its totals. */
    public CutPage readTotals() {
        return queryPage(0, 0, false);
    }

    public CutPage readPage(long fromPosition, int maxCount, boolean isDescending) {
        try {
            return queryPage(fromPosition, maxCount, isDescending);
        } catch (CompletionException e) {
            if (RequestFailedException.fromCause(e).getCode() != ErrorCode.MALFORMED_REQUEST) {
                throw e;
            }
            return selectFromTable(fromPosition, maxCount, isDescending ? -1 : 1);
        }
    }

    /** A replica of release 0.1.0 has no pages. */
    private CutPage selectFromTable(long fromPosition, int maxCount, int direction) {
        List<CutInfo> cuts = awaiter.await(client.listCuts()).value();
        return new CutPage(
                cuts.stream()
                        .filter(cut -> direction * Long.compare(cut.position(), fromPosition) >= 0)
                        .sorted(Comparator.comparingLong(cut -> direction * cut.position()))
                        .limit(maxCount)
                        .toList(),
                cuts.size(),
                0);
    }

    private CutPage queryPage(long fromPosition, int maxCount, boolean isDescending) {
        return CutPage.decode(
                new ByteReader(awaiter.await(client.query(new Query.Cuts(fromPosition, maxCount, isDescending)))
                        .value()));
    }

    /** Returns the cuts from {@code fromPosition} upwards, or downwards, and reads each page when the stream reaches it. */
    public Stream<CutInfo> streamCuts(long fromPosition, boolean isDescending) {
        return Stream.iterate(
                        readPage(fromPosition, CutPage.MAX_CUT_COUNT, isDescending)
                                .cuts(),
                        cuts -> !cuts.isEmpty(),
                        cuts -> cuts.size() < CutPage.MAX_CUT_COUNT
                                ? List.of()
                                : readPage(
                                                cuts.get(cuts.size() - 1).position() + (isDescending ? -1 : 1),
                                                CutPage.MAX_CUT_COUNT,
                                                isDescending)
                                        .cuts())
                .flatMap(List::stream);
    }

    /** Throws {@link RequestFailedException} unless the log records the checksum of {@code cut} at its position. */
    public void requireRetainedCut(Cut cut) {
        List<CutInfo> cuts;
        try {
            cuts = readPage(cut.getPosition(), 1, false).cuts();
        } catch (CompletionException e) {
            throw RequestFailedException.fromCause(e);
        }
        if (cuts.stream().noneMatch(logged -> logged.checksum().equals(cut.getChecksum()))) {
            throw new RequestFailedException(
                    ErrorCode.CUT_NOT_FOUND,
                    "the cluster retains no cut at position " + cut.getPosition() + " with checksum "
                            + cut.getChecksum() + "; it was released, or belongs to another history");
        }
    }

    /** Returns the first retained end-of-day cut of {@code tradeDate}. */
    public Optional<CutInfo> findFirstEndOfDay(LocalDate tradeDate) {
        return streamCuts(0, false)
                .filter(cut ->
                        cut.endOfDay() != null && cut.endOfDay().tradeDate().equals(tradeDate))
                .findFirst();
    }
}
