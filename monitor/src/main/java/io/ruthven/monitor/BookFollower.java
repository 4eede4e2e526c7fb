package io.ruthven.monitor;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.monitor.PhaseTimer.Phase;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Field;
import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.book.GroupScan;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import io.ruthven.monitor.limit.LimitTracker;
import io.ruthven.monitor.limit.LimitsFile;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.LiveMarks;
import io.ruthven.risk.valuation.Prices;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A book that follows the change stream, with its marks and limits. It checks the limits after each position at which it
 * has the right marks. A replica tells only its current marks, so the positions before their first one are skipped.
 */
public final class BookFollower {
    static final int PREFETCH_EVENT_COUNT = 32;

    /** Bounds the memory of the download. */
    private static final int SLICES_PER_DOWNLOAD = 32;

    private static final int MAX_MISSING_INPUT_COUNT = 10;
    private static final long MISSING_INPUT_INTERVAL_NS = 5_000_000_000L;

    private final RuthvenClient client;
    private final EventLog events;
    private final PhaseTimer timer;
    private final Book book;
    private final String currency;
    private final DailyBaseline baseline;
    private final List<RowChange> prefetchedChanges = new ArrayList<>();
    private final int[] prefetchedAccounts = new int[PREFETCH_EVENT_COUNT];
    private final int[] prefetchedInstruments = new int[PREFETCH_EVENT_COUNT];
    private LimitTracker limits;
    private long position;

    /** They hold from their first position until the first change of marks after their own position. */
    private Versioned<LiveMarks> marks;

    /** Null after a change of marks or instruments. */
    private @Nullable Valuation valuation;

    private boolean areInstrumentsChanged;
    private List<String> missingInputs = List.of();
    private long nextMissingInputCheckNs = System.nanoTime();

    /** Loads a new cut. There are no limits until {@link #replaceLimits}. */
    BookFollower(
            RuthvenClient client,
            @Nullable String requestedCurrency,
            BaselineSource baselines,
            EventLog events,
            PhaseTimer timer) {
        this.timer = timer;
        this.client = client;
        this.events = events;
        int sliceCount = client.getSliceMap().join().value().getSliceCount();
        CutHeader header;
        int loadedCount;
        try (Cut cut = createCut(client, new SliceRange(0, Math.min(sliceCount, SLICES_PER_DOWNLOAD) - 1))) {
            header = cut.getHeader();
            book = new Book(cut.decodeAttributeNames(), cut.decodeInstrumentEntries());
            book.loadSlices(cut);
            // A migration to shard servers may have finished since the map was read.
            sliceCount = cut.getSliceCount();
            loadedCount = cut.getSlices().getCount();
        }
        position = header.position();
        for (int first = loadedCount; first < sliceCount; first += SLICES_PER_DOWNLOAD) {
            SliceRange slices = new SliceRange(first, Math.min(sliceCount, first + SLICES_PER_DOWNLOAD) - 1);
            try (Cut cut = client.getCutClient().getCut(position, slices).join()) {
                book.loadSlices(cut);
            }
        }
        marks = ReferenceDataLoader.readLiveMarks(client).join();
        currency = requestedCurrency != null
                ? requestedCurrency
                : Prices.selectCurrency(book.listCurrencies(), marks.value().exchangeRates());
        baseline = new DailyBaseline(client, baselines, currency, header);
        limits = new LimitTracker(book, LimitsFile.EMPTY, currency, true, this::reportChange);
    }

    static Cut createCut(RuthvenClient client, SliceRange slices) {
        return client.getCutClient()
                .createCut("monitor-" + UUID.randomUUID(), "", slices)
                .join();
    }

    public long getPosition() {
        return position;
    }

    public String getCurrency() {
        return currency;
    }

    public String getMarksVersion() {
        return marks.value().version();
    }

    public LimitTracker getLimits() {
        return limits;
    }

    public GroupScan.Result scanGroups(GroupScan.Request request) {
        return GroupScan.scanBook(book, getValuation(), limits.getBaselines(), request);
    }

    /** Returns null for an undefined account. */
    public @Nullable List<Valuation.Row> valueRows(int accountId) {
        int index = book.findAccountIndex(accountId);
        return index < 0 ? null : getValuation().valueRows(book.getAccounts().get(index));
    }

    /** Returns whether the figures and statuses are those of {@link #getPosition}. */
    boolean isValued() {
        return limits.isValued();
    }

    /** Throws a {@link io.ruthven.csv.CsvException}, and changes nothing, if a limit cannot apply. */
    void replaceLimits(LimitsFile file, boolean allowsUnknownKeys, List<LimitReading> earlierStatuses) {
        limits = new LimitTracker(book, file, currency, allowsUnknownKeys, this::reportChange);
        limits.restoreStatuses(earlierStatuses);
        baseline.applyTo(limits);
        finishBatch(position);
    }

    /** Loads what up to {@link #PREFETCH_EVENT_COUNT} {@code upcoming} events will read into the cache. */
    void prefetchEvents(List<ChangeEvent> upcoming) {
        prefetchedChanges.clear();
        for (ChangeEvent event : upcoming) {
            if (!event.changes().isEmpty()) {
                prefetchedChanges.add(event.changes().get(0));
            }
        }
        book.prefetchChanges(prefetchedChanges, prefetchedAccounts, prefetchedInstruments);
        limits.prefetchCells(prefetchedAccounts, prefetchedInstruments, prefetchedChanges.size());
    }

    void applyEvent(ChangeEvent event) throws InterruptedException {
        position = event.position();
        for (Command command : event.referenceCommands()) {
            applyCommand(command);
        }
        for (RowChange change : event.changes()) {
            book.applyChange(change, limits);
        }
        // The instruments of a bulk load wait for the end of the batch.
        if (!areInstrumentsChanged || position == marks.value().firstPosition()) {
            checkLimits();
        }
    }

    /** No change lies between the last event and {@code lastPosition}. */
    void finishBatch(long lastPosition) {
        position = lastPosition;
        baseline.advanceComputation(book, position, limits);
        checkLimits();
    }

    /** Requires {@link #isValued}. */
    BookSummary summarizeBook() {
        Figures firm = limits.computeFirmFigures();
        if (firm.unvaluedRowCount() == 0) {
            missingInputs = List.of();
        } else if (System.nanoTime() - nextMissingInputCheckNs >= 0) {
            missingInputs = getValuation().listMissingInputs(book, MAX_MISSING_INPUT_COUNT);
            nextMissingInputCheckNs = System.nanoTime() + MISSING_INPUT_INTERVAL_NS;
        }
        Map<LimitStatus, Integer> counts = new EnumMap<>(LimitStatus.class);
        EnumSet.range(LimitStatus.OK, LimitStatus.BREACH)
                .forEach(status -> counts.put(status, limits.countLimits(status)));
        Map<Boolean, List<String>> fieldNames = book.listFields().stream()
                .collect(Collectors.partitioningBy(
                        Field::isOfAccounts, Collectors.mapping(Field::name, Collectors.toList())));
        long asOfMicros = marks.value().asOfMicros();
        return new BookSummary(
                position,
                getMarksVersion(),
                asOfMicros == 0 ? null : EpochMicros.toInstant(asOfMicros),
                currency,
                firm,
                baseline.getUnavailableReason(),
                missingInputs,
                counts,
                fieldNames.getOrDefault(true, List.of()),
                fieldNames.getOrDefault(false, List.of()));
    }

    private Valuation getValuation() {
        return Objects.requireNonNull(valuation);
    }

    private void checkLimits() {
        if (!limits.isValued()) {
            if (position < marks.value().firstPosition()) {
                return;
            }
            Phase previous = timer.enterPhase(Phase.PRICING);
            if (areInstrumentsChanged) {
                areInstrumentsChanged = false;
                limits.indexInstruments();
            }
            if (valuation == null) {
                valuation = new Valuation(
                        book, new Prices(marks.value().marks(), marks.value().exchangeRates(), currency));
            }
            timer.enterPhase(Phase.REVALUING);
            limits.revalueCells(valuation);
            timer.enterPhase(previous);
        }
        limits.checkLimits(position);
    }

    private void applyCommand(Command command) throws InterruptedException {
        baseline.observeCommand(command, position, limits);
        if (command instanceof PutAccount put) {
            int index = book.findAccountIndex(put.account().id());
            if (index >= 0) {
                limits.detachAccount(index);
            }
            limits.attachAccount(book.putAccount(put.account()));
        } else if (command instanceof SetAttributes change && change.getOwner() == AttributeOwner.ACCOUNT) {
            int[] indexes =
                    change.streamIds().distinct().map(book::findAccountIndex).toArray();
            Arrays.stream(indexes).forEach(limits::detachAccount);
            book.setAttributes(change);
            Arrays.stream(indexes).forEach(limits::attachAccount);
        } else if (command instanceof SetAttributes change) {
            book.setAttributes(change);
            discardInstruments();
        } else if (command instanceof PutInstrument put) {
            book.putInstrument(put.instrument());
            discardInstruments();
        } else if (position > marks.position() && mayChangeMarks(command)) {
            fetchMarks();
        }
    }

    private static boolean mayChangeMarks(Command command) {
        return command instanceof CommitMarks
                || command instanceof CommitDatedMarks
                || command instanceof Split
                || command instanceof Reversal;
    }

    private void fetchMarks() throws InterruptedException {
        LiveMarks previous = marks.value();
        Phase previousPhase = timer.enterPhase(Phase.FETCHING_MARKS);
        marks = ChangeReader.retryCall(() -> ReferenceDataLoader.readLiveMarks(client));
        timer.enterPhase(previousPhase);
        if (marks.value().firstPosition() != previous.firstPosition()) {
            discardValuation();
        }
    }

    private void discardInstruments() {
        areInstrumentsChanged = true;
        discardValuation();
    }

    private void discardValuation() {
        valuation = null;
        limits.discardSums();
    }

    private void reportChange(LimitReading reading, LimitStatus previousStatus) {
        events.addEvent(new EventLog.Event(reading, previousStatus, getMarksVersion(), Instant.now()));
    }
}
