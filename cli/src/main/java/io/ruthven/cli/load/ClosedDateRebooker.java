package io.ruthven.cli.load;

import io.ruthven.eod.BookingScanner;
import io.ruthven.eod.JobContext;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.cut.RowKey;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Books the trades of closed dates that the cluster lacks under the first open date, with IDs that derive from their
 * identities. The history shows which trades were applied, under either ID. A concurrent run is no hazard: its trades
 * either have the same identities as this run's, or precede the closing of their date and are in the scanned history.
 */
final class ClosedDateRebooker implements CommandSpool.Visitor {

    private static final String RETIREMENT_REMEDY =
            "book the trade's profit at the settlement price as an adjustment to the account's CASH instrument";

    /** A trade's source and its ID under any open date. */
    private record Key(int source, String text) {
        /** Returns the key of the trade that was rebooked as {@code id}, if any was. */
        static Key ofRebooked(FillId id) {
            return new Key(id.source(), id.text());
        }

        /** Returns the same key for both identities of a rebooked trade. */
        static Key ofEither(FillId id) {
            return RebookedIds.getOriginalEpochDay(id) < id.getEpochDay() ? ofRebooked(id) : of(id);
        }

        static Key of(FillId id) {
            return new Key(id.source(), RebookedIds.formatText(id));
        }
    }

    private record AppliedTrade(long position, Trade trade) {}

    private final CommandSubmitter submitter;
    private final String locationPrefix;
    private final LocalDate firstOpenDate;
    private final IntPredicate isRetired;

    /** Empty from state machine version 3 on, which converts a rebooked trade itself. */
    private final Map<Integer, List<BookedAction<Split>>> splitsByInstrumentId;

    /** The originals in closed dates that amendments name. One that is not applied has a pending or dismissed amendment. */
    private final Set<Key> amendedOriginals = new HashSet<>();

    /** By row key, the identities of the opening positions in the scanned history that are not reversed. */
    private final Map<Long, Set<FillId>> openingIdsByRow = new HashMap<>();

    private final Map<Key, AppliedTrade> appliedTrades = new HashMap<>();

    /** The applied trades that an applied cancel of the input leads to. */
    private final Set<Key> cancelledTrades = new HashSet<>();

    /** A row of a closed date that has resolved to one of these may mean the retired instrument with the same symbol. */
    private final Set<Integer> ambiguousInstrumentIds = new HashSet<>();

    /** The trades of closed dates in the input that nothing prevents from being booked. */
    private final Set<FillId> rebookableIds = new HashSet<>();

    /** Reads the history from the first date that {@code input} names. */
    ClosedDateRebooker(
            BookingScanner scanner,
            int stateMachineVersion,
            CheckedInput input,
            CommandSubmitter submitter,
            String locationPrefix)
            throws IOException {
        this.submitter = submitter;
        this.locationPrefix = locationPrefix;
        JobContext context = scanner.context();
        LedgerSummary summary = context.readSummary();
        firstOpenDate = summary.firstOpenDate();
        isRetired = IdBlock.toPredicate(
                context.client().listRetiredInstruments().join().value());
        splitsByInstrumentId = stateMachineVersion >= 3
                ? Map.of()
                : context.client().listSplits().join().value().stream()
                        .collect(Collectors.groupingBy(split -> split.action().instrumentId()));
        context.client()
                .listPendingAmendments()
                .join()
                .value()
                .forEach(pending -> addAmendedOriginal(pending.amendment()));

        Set<FillId> inputIds = new HashSet<>();
        Set<FillId> allIds = new HashSet<>();
        Set<Long> rowKeys = new HashSet<>();
        forEachCommand(input, trades -> {
            List<FillId> ids = trades.stream()
                    .flatMap(trade -> Stream.of(trade.id(), getUnitsId(trade)))
                    .toList();
            allIds.addAll(ids);
            if (ids.stream().anyMatch(this::isClosed)) {
                inputIds.addAll(ids);
                trades.forEach(trade -> findExecution(trade).ifPresent(execution -> rowKeys.add(getRowKey(execution))));
            }
        });
        if (!allIds.isEmpty()) {
            scanHistory(scanner, summary, inputIds, allIds, rowKeys);
        }
        forEachCommand(input, trades -> {
            if (findObstacle(trades).isEmpty()) {
                trades.stream().map(Trade::id).filter(this::isClosed).forEach(rebookableIds::add);
            }
        });
    }

    @Override
    public void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length) {
        Command command = Command.decode(new ByteReader(buffer, offset, length));
        List<Trade> trades = listTrades(command);
        Optional<Result> earlierResult = findEarlierResult(trades);
        Optional<String> obstacle = findObstacle(trades);
        if (earlierResult.isPresent()) {
            submitter.onKnownResult(lineNumber, rowCount, earlierResult.get());
        } else if (obstacle.isPresent()) {
            onRejection(
                    lineNumber,
                    rowCount,
                    Reason.DATE_CLOSED,
                    locationPrefix + lineNumber + ": the row was never booked, and " + obstacle.get());
        } else {
            List<Trade> renamed = trades.stream().map(this::renameTrade).toList();
            ByteWriter writer = new ByteWriter();
            (command instanceof Group ? new Group(renamed) : renamed.get(0)).encode(writer);
            submitter.onCommand(lineNumber, rowCount, writer.getArray(), 0, writer.getLength());
        }
    }

    @Override
    public void onRejection(long lineNumber, int rowCount, Reason reason, String description) {
        submitter.onRejection(lineNumber, rowCount, reason, description);
    }

    @Override
    public void onUnknownName(long lineNumber, Reason reason, String description) {
        submitter.onUnknownName(
                lineNumber,
                reason,
                reason == Reason.UNKNOWN_INSTRUMENT
                        ? description + "; if it is retired, " + RETIREMENT_REMEDY
                        : description);
    }

    private static void forEachCommand(CheckedInput input, Consumer<List<Trade>> consumer) throws IOException {
        input.replayCommands(new CommandSpool.Visitor() {
            @Override
            public void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length) {
                consumer.accept(listTrades(Command.decode(new ByteReader(buffer, offset, length))));
            }

            @Override
            public void onRejection(long lineNumber, int rowCount, Reason reason, String description) {}
        });
    }

    /**
     * Records the bookings that concern {@code inputIds} or {@code rowKeys}, and the rebooked copies of {@code allIds}. A trade
     * of an open date has one if a restore has opened that date again.
     */
    private void scanHistory(
            BookingScanner scanner, LedgerSummary summary, Set<FillId> inputIds, Set<FillId> allIds, Set<Long> rowKeys)
            throws IOException {
        Set<Key> keys = allIds.stream().map(Key::of).collect(Collectors.toSet());
        Predicate<FillId> isInput = id -> inputIds.contains(id) || keys.contains(Key.ofRebooked(id));
        Predicate<Booking> isRelevant = booking -> booking instanceof Reversal
                || (booking instanceof OpeningPosition opening && rowKeys.contains(getRowKey(opening)))
                || (booking instanceof Trade trade && (isInput.test(trade.id()) || isInput.test(getUnitsId(trade))));
        Set<FillId> reversedIds = new HashSet<>();
        LocalDate firstDate = allIds.stream()
                .map(FillId::tradeDate)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        scanner.scanBookings(firstDate, summary, isRelevant, (booking, position) -> {
            if (booking instanceof Reversal reversal) {
                reversedIds.add(reversal.originalId());
            } else if (booking instanceof OpeningPosition opening) {
                openingIdsByRow
                        .computeIfAbsent(getRowKey(opening), key -> new HashSet<>())
                        .add(opening.id());
            } else {
                addAppliedTrade(new AppliedTrade(position, (Trade) booking), keys);
            }
        });
        openingIdsByRow.values().forEach(ids -> ids.removeIf(reversedIds::contains));
        appliedTrades.values().stream()
                .filter(applied -> applied.trade() instanceof Cancel)
                .forEach(this::addCancelledTrades);
        ambiguousInstrumentIds.addAll(scanner.findIdsWithReusedSymbols(firstDate));
    }

    private void addCancelledTrades(AppliedTrade cancel) {
        AppliedTrade applied = cancel;
        while (applied != null
                && applied.trade() instanceof Amendment amendment
                && cancelledTrades.add(Key.ofEither(amendment.originalId()))) {
            applied = appliedTrades.get(Key.ofEither(amendment.originalId()));
        }
    }

    /** The input may list a rebooked trade under both of its identities. */
    private void addAppliedTrade(AppliedTrade applied, Set<Key> keys) {
        FillId id = applied.trade().id();
        Stream.of(Key.of(id), Key.ofRebooked(id))
                .filter(keys::contains)
                .forEach(key -> appliedTrades.put(key, applied));
        if (applied.trade() instanceof Amendment amendment) {
            addAmendedOriginal(amendment);
        }
    }

    private void addAmendedOriginal(Amendment amendment) {
        if (isClosed(amendment.originalId())) {
            amendedOriginals.add(Key.of(amendment.originalId()));
            amendedOriginals.add(Key.ofRebooked(amendment.originalId()));
        }
    }

    /** Returns what the cluster would answer if it still had the identities, unless it has applied none of them. */
    private Optional<Result> findEarlierResult(List<Trade> trades) {
        Result result = null;
        Reason reason = Reason.NONE;
        int appliedCount = 0;
        for (Trade trade : trades) {
            AppliedTrade applied = appliedTrades.get(Key.of(trade.id()));
            if (applied != null) {
                if (!applied.trade().hasSameContents(trade) && !applied.trade().hasSameContents(renameTrade(trade))) {
                    return Optional.of(Result.ofConflict(applied.position()));
                }
                appliedCount++;
                reason = cancelledTrades.contains(Key.of(trade.id())) ? Reason.CANCELLED : reason;
                result = new Result(Status.DUPLICATE, applied.position(), reason);
            }
        }
        return Optional.ofNullable(
                result == null || appliedCount == trades.size()
                        ? result
                        : new Result(Status.CONFLICT, result.position(), Reason.GROUP_PARTLY_BOOKED));
    }

    /** Describes why one of {@code trades} would have another effect under the first open date, if it would. */
    private Optional<String> findObstacle(List<Trade> trades) {
        for (Trade trade : trades) {
            if (isClosed(trade.id()) && amendedOriginals.contains(Key.of(trade.id()))) {
                return Optional.of(
                        "a pending amendment names it, or a dismissed one; unless that is done, book their net effect as an adjustment and dismiss the amendment");
            }
            if (trade instanceof Correction
                    && isClosed(trade.id())
                    && !Key.of(trade.id()).text().endsWith(trade.id().text())) {
                return Optional.of(
                        "its fill_id is too long to keep its rank among the corrections of its fill; book an adjustment");
            }
            FillId unitsId = getUnitsId(trade);
            Optional<Execution> execution = findExecution(trade).filter(unused -> isClosed(unitsId));
            if (execution.isPresent() && isRetired.test(execution.get().instrumentId())) {
                return Optional.of("its instrument is retired; " + RETIREMENT_REMEDY);
            }
            if (execution.isPresent()
                    && ambiguousInstrumentIds.contains(execution.get().instrumentId())) {
                return Optional.of(
                        "its symbol also belonged to an instrument that has been retired since; book an adjustment");
            }
            if (execution.isPresent() && precedesOpening(unitsId, execution.get())) {
                return Optional.of("an opening position of a later date already stands for it");
            }
            if (execution.isPresent() && precedesSplit(unitsId, execution.get())) {
                return Optional.of("a split has changed its units since; book an adjustment in the current units");
            }
        }
        return Optional.empty();
    }

    private boolean precedesOpening(FillId id, Execution execution) {
        return openingIdsByRow.getOrDefault(getRowKey(execution), Set.of()).stream()
                .anyMatch(openingId -> openingId.getEpochDay() > id.getEpochDay());
    }

    private boolean precedesSplit(FillId id, Execution execution) {
        return splitsByInstrumentId.getOrDefault(execution.instrumentId(), List.of()).stream()
                .anyMatch(split ->
                        split.getEpochDay() > id.getEpochDay() && split.getEpochDay() <= firstOpenDate.toEpochDay());
    }

    private Trade renameTrade(Trade trade) {
        FillId id = resolveId(trade.id());
        if (trade instanceof Cancel cancel) {
            return cancel.withIds(id, resolveId(cancel.originalId()));
        }
        return trade instanceof Correction correction
                ? new Correction(
                        id,
                        resolveId(correction.originalId()),
                        correction.execution(),
                        correction.isOriginalDateAssumed())
                : new Fill(id, ((Fill) trade).execution());
    }

    /** Returns the identity under which the trade {@code id} is or will be booked. */
    private FillId resolveId(FillId id) {
        Key key = Key.of(id);
        AppliedTrade applied = appliedTrades.get(key);
        if (applied != null) {
            return applied.trade().id();
        }
        return rebookableIds.contains(id) ? new FillId(firstOpenDate, key.source(), key.text()) : id;
    }

    private boolean isClosed(FillId id) {
        return id.getEpochDay() < firstOpenDate.toEpochDay();
    }

    private static List<Trade> listTrades(Command command) {
        return command instanceof Group group
                ? group.members().stream().map(Trade.class::cast).toList()
                : List.of((Trade) command);
    }

    /** Returns the identity whose date gives the units of {@code trade}. */
    private static FillId getUnitsId(Trade trade) {
        return trade instanceof Amendment amendment ? amendment.originalId() : trade.id();
    }

    private static Optional<Execution> findExecution(Trade trade) {
        if (trade instanceof Correction correction) {
            return Optional.of(correction.execution());
        }
        return trade instanceof Fill fill ? Optional.of(fill.execution()) : Optional.empty();
    }

    private static long getRowKey(Execution execution) {
        return RowKey.pack(execution.accountId(), execution.instrumentId());
    }

    private static long getRowKey(OpeningPosition opening) {
        return RowKey.pack(opening.accountId(), opening.instrumentId());
    }
}
