package io.ruthven.state.history;

import io.ruthven.protocol.command.FillId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that were read for one batch, kept until it applies, because later reads evict them from the history's
 * cache. The record of a key never changes until its date closes. Belongs to the sequencer.
 */
public final class PreloadedRecords {
    /** Selects a booking's own record instead of a revision of its chain. */
    public static final int BOOKING_REVISION = ChainKeys.BOOKING_REVISION;

    private record Key(FillId id, int revision) {}

    private record UpdateKey(FillId rootId, long position) {}

    private final Map<Key, HistoryRecord> records = new HashMap<>();
    private final Map<UpdateKey, ChainUpdate> updates = new HashMap<>();

    public void addRecord(FillId id, int revision, HistoryRecord record) {
        records.put(new Key(id, revision), record);
    }

    /** Returns null unless the record existed when it was requested. */
    public @Nullable HistoryRecord findRecord(FillId id, int revision) {
        return records.get(new Key(id, revision));
    }

    public void addUpdate(ChainUpdate update) {
        updates.put(new UpdateKey(update.rootId(), update.position()), update);
    }

    public @Nullable ChainUpdate findUpdate(FillId rootId, long position) {
        return updates.get(new UpdateKey(rootId, position));
    }

    public void removeDatesBefore(int epochDay) {
        records.values().removeIf(record -> record.getTradeDate() < epochDay);
    }
}
