package io.ruthven.eod;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;

/**
 * Looks up retired instruments in a cluster, and blocks. The cluster keeps only their IDs, but an end of day pins its cut
 * before it retires any, so the recent end-of-day cuts have their symbols.
 */
public final class RetiredInstrumentFinder implements RetiredInstruments {
    private static final int MAX_SEARCHED_CUT_COUNT = 10;

    private final RuthvenClient client;
    private final Set<String> symbols = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    /** The cuts whose instruments in {@link #retiredBlocks} have been added to {@link #symbols}. */
    private final Set<Long> searchedPositions = new HashSet<>();

    private List<IdBlock> retiredBlocks = List.of();
    private IntPredicate isRetired = id -> false;

    public RetiredInstrumentFinder(RuthvenClient client) {
        this.client = client;
    }

    @Override
    public boolean containsId(int instrumentId) {
        if (!isRetired.test(instrumentId)) {
            fetchRetiredIds();
        }
        return isRetired.test(instrumentId);
    }

    @Override
    public boolean containsSymbol(String symbol) {
        if (symbols.contains(symbol)) {
            return true;
        }
        fetchRetiredIds();
        List<CutInfo> cuts = retiredBlocks.isEmpty()
                ? List.of()
                : client.getSummary().join().value().endOfDayCuts();
        int minIndex = Math.max(0, cuts.size() - MAX_SEARCHED_CUT_COUNT);
        for (int index = cuts.size() - 1; index >= minIndex && !symbols.contains(symbol); index--) {
            searchCut(cuts.get(index).position());
        }
        return symbols.contains(symbol);
    }

    private void fetchRetiredIds() {
        List<IdBlock> blocks = client.listRetiredInstruments().join().value();
        if (!blocks.equals(retiredBlocks)) {
            retiredBlocks = blocks;
            isRetired = IdBlock.toPredicate(blocks);
            searchedPositions.clear();
        }
    }

    private void searchCut(long position) {
        if (searchedPositions.contains(position)) {
            return;
        }
        try (Cut cut = client.getCutClient().getCut(position).join()) {
            cut.decodeInstruments().stream()
                    .filter(instrument -> isRetired.test(instrument.id()))
                    .forEach(instrument -> symbols.add(instrument.symbol()));
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.CUT_EXPIRED);
        }
        searchedPositions.add(position);
    }
}
