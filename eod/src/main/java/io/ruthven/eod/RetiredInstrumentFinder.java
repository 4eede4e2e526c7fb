package io.ruthven.eod;

import io.ruthven.client.CutLister;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Looks up retired instruments in a cluster, and blocks. The cluster keeps only their IDs, but an end of day pins its cut
 * before it retires any, so the end-of-day cuts have their symbols.
 */
public final class RetiredInstrumentFinder implements RetiredInstruments {
    private static final int RECENT_CUT_COUNT = 10;

    /** Bounds the time that a misspelt symbol takes to fail, because a replica rebuilds each cut. */
    private static final int MAX_SEARCHED_CUT_COUNT = 128;

    private final RuthvenClient client;
    private final Set<String> symbols = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    /** The cuts whose instruments in {@link #retiredBlocks} have been added to {@link #symbols}. */
    private final Set<Long> searchedPositions = new HashSet<>();

    private final Set<Integer> foundIds = new HashSet<>();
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
        long retiredCount = retiredBlocks.stream()
                .mapToLong(block -> (block.lastIndex() - block.index() + 1L) * Long.bitCount(block.bits()))
                .sum();
        BooleanSupplier isDecided = () -> symbols.contains(symbol) || foundIds.size() == retiredCount;
        // The summary has the recent cuts, which mostly spares listing all of them.
        List<CutInfo> recentCuts =
                new ArrayList<>(client.getSummary().join().value().endOfDayCuts());
        Collections.reverse(recentCuts);
        searchCuts(recentCuts.stream().limit(RECENT_CUT_COUNT).toList(), isDecided);
        if (!isDecided.getAsBoolean()) {
            searchCuts(selectSearchOrder(listEndOfDayCuts()), isDecided);
        }
        return symbols.contains(symbol);
    }

    /**
     * Returns the defined instruments whose symbol belonged to another instrument at an end of day from {@code firstDate} on.
     * {@code cutFiles}, by trade date, must have the cuts that the cluster has released.
     */
    Set<Integer> findIdsWithReusedSymbols(LocalDate firstDate, Map<LocalDate, Path> cutFiles) throws IOException {
        fetchRetiredIds();
        if (retiredBlocks.isEmpty()) {
            return Set.of();
        }
        NavigableSet<LocalDate> releasedDates = new TreeSet<>(cutFiles.keySet());
        client.getSummary().join().value().endOfDayCuts().forEach(cut -> releasedDates.add(getTradeDate(cut)));
        for (CutInfo cut : listEndOfDayCuts()) {
            if (!getTradeDate(cut).isBefore(firstDate)) {
                searchCut(cut.position());
                releasedDates.remove(getTradeDate(cut));
            }
        }
        for (LocalDate date : releasedDates.tailSet(firstDate)) {
            Path file = cutFiles.get(date);
            if (file == null) {
                throw new EndOfDayException("cannot tell which symbols have been reused, because the end-of-day cut of "
                        + date + " was released; pass --extracts with a directory that holds its extract");
            }
            try (Cut cut = CutFile.openCut(file)) {
                addRetiredInstruments(cut);
            }
        }
        return client.listInstruments().join().value().stream()
                .filter(instrument -> symbols.contains(instrument.symbol()))
                .map(Instrument::id)
                .collect(Collectors.toSet());
    }

    /** Returns the first of {@code newestFirst}, and then the others at halving intervals, since most instruments are in many cuts. */
    static <T> List<T> selectSearchOrder(List<T> newestFirst) {
        return IntStream.range(0, newestFirst.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> index < RECENT_CUT_COUNT
                        ? Integer.MIN_VALUE
                        : -Integer.numberOfTrailingZeros(newestFirst.size() - 1 - index)))
                .limit(MAX_SEARCHED_CUT_COUNT)
                .map(newestFirst::get)
                .toList();
    }

    private List<CutInfo> listEndOfDayCuts() {
        return new CutLister(client)
                .streamCuts(Long.MAX_VALUE, true)
                .filter(cut -> cut.endOfDay() != null)
                .toList();
    }

    private void fetchRetiredIds() {
        List<IdBlock> blocks = client.listRetiredInstruments().join().value();
        if (!blocks.equals(retiredBlocks)) {
            retiredBlocks = blocks;
            isRetired = IdBlock.toPredicate(blocks);
            searchedPositions.clear();
        }
    }

    private void searchCuts(List<CutInfo> cuts, BooleanSupplier isDecided) {
        for (int index = 0; index < cuts.size() && !isDecided.getAsBoolean(); index++) {
            searchCut(cuts.get(index).position());
        }
    }

    private void searchCut(long position) {
        if (searchedPositions.contains(position)) {
            return;
        }
        try (Cut cut =
                client.getCutClient().getCut(position, new SliceRange(0, 0)).join()) {
            addRetiredInstruments(cut);
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.CUT_EXPIRED);
        }
        searchedPositions.add(position);
    }

    private void addRetiredInstruments(Cut cut) {
        cut.decodeInstruments().stream()
                .filter(instrument -> isRetired.test(instrument.id()))
                .forEach(instrument -> {
                    foundIds.add(instrument.id());
                    symbols.add(instrument.symbol());
                });
    }

    private static LocalDate getTradeDate(CutInfo cut) {
        return Objects.requireNonNull(cut.endOfDay()).tradeDate();
    }
}
