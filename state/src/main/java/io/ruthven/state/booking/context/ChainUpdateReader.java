package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.history.ChainUpdate;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Groups history records, in their order, by log position and chain. */
public final class ChainUpdateReader implements Consumer<HistoryRecord> {
    private final Consumer<ChainUpdate> consumer;
    private final Map<FillId, List<HistoryEntry>> entriesById = new HashMap<>();
    private final Map<FillId, Map<FillId, Integer>> depthsByRootId = new LinkedHashMap<>();
    private long position;

    private ChainUpdateReader(Consumer<ChainUpdate> consumer) {
        this.consumer = consumer;
    }

    /** {@code scan} passes all records of some positions to its argument. */
    public static void readUpdates(Consumer<Consumer<HistoryRecord>> scan, Consumer<ChainUpdate> consumer) {
        ChainUpdateReader reader = new ChainUpdateReader(consumer);
        scan.accept(reader);
        reader.finishPosition();
    }

    /** Returns the updates at {@code position} by the identities of their fills. */
    public static Map<FillId, ChainUpdate> readPosition(FillHistory history, long position) {
        Map<FillId, ChainUpdate> updates = new HashMap<>();
        readUpdates(
                reader -> FillHistory.scanRecords(history, position, position, reader),
                update -> updates.put(update.rootId(), update));
        return updates;
    }

    @Override
    public void accept(HistoryRecord record) {
        if (RecordDecoder.isFill(record)) {
            return;
        }
        if (record.getPosition() != position) {
            finishPosition();
            position = record.getPosition();
        }
        HistoryEntry entry = RecordDecoder.decodeEntry(record);
        if (entry == null && record.getKeyLength() > 0) {
            ChainLink.readLink(
                    record,
                    (id, link) -> depthsByRootId
                            .computeIfAbsent(link.rootId(), key -> new LinkedHashMap<>())
                            .put(id, link.depth()));
        } else if (entry != null
                && entry.result().status() == Status.APPLIED
                && entry.command() instanceof Trade trade) {
            entriesById.computeIfAbsent(trade.id(), key -> new ArrayList<>()).add(entry);
        }
    }

    private void finishPosition() {
        depthsByRootId.forEach((rootId, depthsById) -> consumer.accept(new ChainUpdate(
                position,
                rootId,
                depthsById,
                Stream.concat(Stream.of(rootId), depthsById.keySet().stream())
                        .flatMap(id -> entriesById.getOrDefault(id, List.of()).stream())
                        .toList())));
        depthsByRootId.clear();
        entriesById.clear();
    }
}
