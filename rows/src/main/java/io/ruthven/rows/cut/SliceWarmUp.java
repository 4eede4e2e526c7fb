package io.ruthven.rows.cut;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.Slabs;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import java.util.concurrent.atomic.AtomicBoolean;

/** Makes the JVM compile the render of slices before the first cut; see journal/design/clearing-downloads.md. */
public final class SliceWarmUp {
    private static final int ACCOUNT_COUNT = 20_000;
    private static final int RENDER_COUNT = 100;
    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

    private SliceWarmUp() {}

    /** Renders a generated slice repeatedly on the calling thread, once per process. */
    public static void warmUp() {
        if (IS_STARTED.getAndSet(true)) {
            return;
        }
        Sha256.warmUp();
        Slice slice = new Slice(new PagePool());
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            // A few accounts span pages, and amounts have every usual length, so that no compiled branch is new later.
            for (int instrumentId = accountId % 1000 == 0 ? 1000 : accountId % 16; instrumentId > 0; instrumentId--) {
                long key = RowKey.pack(accountId, instrumentId * instrumentId);
                long cash = (Slices.mixBits(key) >> (24 + instrumentId % 40)) * 1000;
                slice.addDelta(key, 0, 0, cash >> 20, cash >> 63, cash);
            }
        }
        PieceRenderer renderer = new PieceRenderer(Runnable::run, 1, new PartPool(Slabs.BYTES), () -> {});
        for (int count = 0; count < RENDER_COUNT; count++) {
            renderer.renderSlice(slice.takeSnapshot()).release();
        }
    }
}
