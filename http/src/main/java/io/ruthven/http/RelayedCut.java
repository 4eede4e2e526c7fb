package io.ruthven.http;

import io.ruthven.http.transport.Exchange;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** Sends a cut of format 2, which it downloads and verifies a few slices at a time, so the replica never holds all rows. */
final class RelayedCut {
    /** A window ends with the slice that reaches this many rows. */
    private static final long WINDOW_ROW_COUNT = 1_000_000;

    private final ApiCall call;
    private final CutRoot root;
    private final SliceRange slices;
    private final Watermark watermark;

    RelayedCut(ApiCall call, CutRoot root, SliceRange slices, Watermark watermark) {
        this.call = call;
        this.root = root;
        this.slices = slices;
        this.watermark = watermark;
    }

    /** The next window downloads while the current one is sent. */
    void sendCut() throws IOException {
        CompletableFuture<Cut> nextWindow = downloadWindow(slices.first());
        try {
            OutputStream output = null;
            for (boolean isLast = false; !isLast; ) {
                try (Cut window = LocalSession.awaitResult(nextWindow)) {
                    isLast = window.getSlices().last() == slices.last();
                    if (output == null) {
                        call.reserveMemory(window.getFileLength() * (isLast ? 1 : 2));
                        output = call.startResponse(
                                CutEndpoints.MEDIA_TYPE, isLast ? window.getFileLength() : Exchange.UNKNOWN_LENGTH);
                    }
                    if (!isLast) {
                        nextWindow = downloadWindow(window.getSlices().last() + 1);
                    }
                    window.writePortion(output, slices);
                    if (isLast) {
                        output.close();
                    }
                }
            }
        } finally {
            var unused = nextWindow.thenAccept(Cut::close);
        }
    }

    private CompletableFuture<Cut> downloadWindow(int firstSlice) {
        int lastSlice = firstSlice;
        for (long rowCount = countRows(firstSlice); rowCount < WINDOW_ROW_COUNT && lastSlice < slices.last(); ) {
            rowCount += countRows(++lastSlice);
        }
        SliceRange window = new SliceRange(firstSlice, lastSlice);
        return call.getRelay()
                .startCall(watermark, client -> client.getCutClient().getCut(root.position(), window));
    }

    private long countRows(int slice) {
        return root.slices().get(slice).summary().rowCount();
    }
}
