package io.ruthven.http;

import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.PageSource;
import io.ruthven.client.read.PagedRead;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/** Fetches the pages of a read from the replica of this process, on the request's thread. */
final class LocalPages implements PageSource {
    private final ApiCall call;
    private final ReadKey key;
    private boolean isClosed;

    private LocalPages(ApiCall call, ReadKey key) {
        this.call = call;
        this.key = key;
    }

    static ReadStream<NamedRow> openRows(ApiCall call, Query.Rows filter) {
        Selection selection = new Selection.Rows(filter.desk(), filter.instrumentId(), true);
        long readId = ThreadLocalRandom.current().nextLong();
        Watermark watermark =
                call.runQuery(new Query.OpenRead(readId, selection)).watermark();
        LocalPages pages = new LocalPages(call, new ReadKey(readId, watermark.position(), selection));
        PagedRead read = new PagedRead(watermark, List.of(pages.readPage(0)), pages, Runnable::run);
        return ReadStream.ofRows(
                read.checkDesk(filter.desk()),
                lookup -> CompletableFuture.completedFuture(pages.sendQuery(lookup)),
                UnaryOperator.identity());
    }

    @Override
    public CompletableFuture<ReadPage> fetchPage(int slice, int pageIndex) {
        return CompletableFuture.completedFuture(readPage(pageIndex));
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            try {
                sendQuery(Query.ReadPages.createRelease(key));
            } catch (ApiException e) {
                // The replica has dropped the read already, or does so at its idle timeout.
            }
        }
    }

    private ReadPage readPage(int pageIndex) {
        try {
            return ReadPage.decodeAll(sendQuery(new Query.ReadPages(key, List.of(0), pageIndex, false)))
                    .get(0);
        } catch (ApiException e) {
            // A status of 404 would say that the desk or the instrument is not defined.
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private byte[] sendQuery(Query query) {
        return call.openSession(Purpose.SESSION)
                .call(new Request.Read(new ReadBarrier(Watermark.NONE, false), query), Response.Answer.class)
                .fragment();
    }
}
