package io.ruthven.state.history;

import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one command did to one chain.
 *
 * @param depthsById the amendments that it attached, in that order
 * @param entries their entries and the continuations of the fill
 */
public record ChainUpdate(long position, FillId rootId, Map<FillId, Integer> depthsById, List<HistoryEntry> entries) {
    public Stream<Trade> streamTrades() {
        return entries.stream().map(entry -> (Trade) entry.command());
    }
}
