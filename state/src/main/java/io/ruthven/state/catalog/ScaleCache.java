package io.ruthven.state.catalog;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache from instrument ID to {@link RowScales}, of at most 1 MiB. Thread-safe. */
final class ScaleCache {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int SLOTS_PER_INSTRUMENT = 8;
    private static final int MAX_SLOT_COUNT = 1 << 17;

    /** The instrument ID in the high half, and a byte for each scale in the low half; 0 is an empty slot. */
    private final AtomicLongArray slots;

    ScaleCache() {
        this(SLOTS_PER_INSTRUMENT);
    }

    private ScaleCache(int slotCount) {
        slots = new AtomicLongArray(slotCount);
    }

    /** Returns this cache, or a larger, empty one if this one is too small for {@code instrumentCount}. */
    ScaleCache ensureCapacity(int instrumentCount) {
        boolean isLargeEnough =
                slots.length() == MAX_SLOT_COUNT || slots.length() / SLOTS_PER_INSTRUMENT >= instrumentCount;
        return isLargeEnough ? this : new ScaleCache(2 * slots.length()).ensureCapacity(instrumentCount);
    }

    @Nullable
    RowScales findScales(int instrumentId) {
        long entry = slots.getOpaque(getSlot(instrumentId));
        return entry >>> Integer.SIZE == instrumentId ? new RowScales((byte) (entry >> Byte.SIZE), (byte) entry) : null;
    }

    void putScales(int instrumentId, RowScales scales) {
        int packedScales = scales.quantityScale() << Byte.SIZE | scales.cashScale();
        slots.setOpaque(getSlot(instrumentId), (long) instrumentId << Integer.SIZE | packedScales);
    }

    private int getSlot(int instrumentId) {
        return (int) ((instrumentId * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(slots.length() - 1L));
    }
}
