package io.ruthven.state.legacy;

import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.context.ChainUpdateReader;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.history.ChainUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the fills of open dates whose amendments may have arrived out of the order of their trade dates. Runs on any thread. */
final class UnorderedChains {
    /** The sequencer looks up each chain that is found. */
    private static final int MAX_CHAIN_COUNT = 10_000;

    private final ClosedDates closedDates;
    private final Map<FillId, List<ChainUpdate>> updatesByRootId = new TreeMap<>();

    /** Has only the chains with an amendment of a later date than their fill's. */
    private final Map<FillId, Integer> maxEpochDaysByRootId = new HashMap<>();

    private UnorderedChains(ClosedDates closedDates) {
        this.closedDates = closedDates;
    }

    /** Returns by fill the updates among {@link OpenHistory#scanInterleavedDates}. */
    static Map<FillId, List<ChainUpdate>> findUpdates(OpenHistory history, ClosedDates closedDates) {
        UnorderedChains chains = new UnorderedChains(closedDates);
        ChainUpdateReader.readUpdates(history::scanInterleavedDates, chains::checkOrder);
        if (!chains.updatesByRootId.isEmpty()) {
            ChainUpdateReader.readUpdates(history::scanInterleavedDates, chains::collectUpdate);
        }
        return chains.updatesByRootId;
    }

    /** Version 1 gave a pending amendment no entry when it attached, and recorded its changes under another booking. */
    private void checkOrder(ChainUpdate update) {
        FillId rootId = update.rootId();
        if (closedDates.isClosed(rootId.getEpochDay()) || updatesByRootId.size() == MAX_CHAIN_COUNT) {
            return;
        }
        Set<FillId> recordedIds = update.streamTrades().map(Trade::id).collect(Collectors.toSet());
        for (FillId id : update.depthsById().keySet()) {
            int maxEpochDay = maxEpochDaysByRootId.getOrDefault(rootId, rootId.getEpochDay());
            if (id.getEpochDay() < maxEpochDay || (id.getEpochDay() > maxEpochDay && !recordedIds.contains(id))) {
                updatesByRootId.putIfAbsent(rootId, new ArrayList<>());
            } else if (id.getEpochDay() > maxEpochDay) {
                maxEpochDaysByRootId.put(rootId, id.getEpochDay());
            }
        }
    }

    private void collectUpdate(ChainUpdate update) {
        List<ChainUpdate> updates = updatesByRootId.get(update.rootId());
        if (updates != null) {
            updates.add(update);
        }
    }
}
