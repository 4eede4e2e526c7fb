package io.ruthven.cli.load;

import io.ruthven.eod.DateLocator;
import io.ruthven.eod.JobContext;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Books the trades of closed dates that the cluster lacks under the first open date, with IDs that derive from their
 * identities. The history shows which trades were applied, under either ID. A concurrent run is no hazard: its trades
 * either have the same identities as this run's, or precede the closing of their date and are in the scanned history.
 */
final class ClosedDateRebooker implements CommandSpool.Visitor {
    private static final String ID_PREFIX = "late-";

    /** A trade's source and its ID under any open date. */
    private record Key(int source, String text) {
        static Key of(FillId id) {
            String prefix = ID_PREFIX + id.tradeDate().format(DateTimeFormatter.BASIC_ISO_DATE);
            String text = prefix + ":" + id.text();
            if (text.length() > FillId.MAX_TEXT_LENGTH) {
                String digest = HexFormat.of().formatHex(Sha256.createDigest().digest(id.toBytes()));
                text = (prefix + "#" + digest).substring(0, FillId.MAX_TEXT_LENGTH);
            }
            return new Key(id.source(), text);
        }
    }

    private record AppliedTrade(long position, Trade trade) {}

    private final CommandSubmitter submitter;
    private final String locationPrefix;
    private final LocalDate firstOpenDate;
    private final Map<Integer, List<BookedAction<Split>>> splitsByInstrumentId;

    /** The originals in closed dates that pending amendments wait for, which may be the IDs of an earlier run. */
    private final Set<Key> pendingOriginals;

    private final Map<Key, AppliedTrade> appliedTrades = new HashMap<>();

    /** The trades of closed dates in the input that nothing prevents from being booked. */
    private final Set<FillId> rebookableIds = new HashSet<>();

    /** Reads the history from the first closed date that {@code input} names. */
    ClosedDateRebooker(JobContext context, CheckedInput input, CommandSubmitter submitter, String locationPrefix)
            throws IOException {
        this.submitter = submitter;
        this.locationPrefix = locationPrefix;
        LedgerSummary summary = context.readSummary();
        firstOpenDate = summary.firstOpenDate();
        splitsByInstrumentId = context.client().listSplits().join().value().stream()
                .collect(Collectors.groupingBy(split -> split.action().instrumentId()));
        pendingOriginals = context.client().listPendingAmendments().join().value().stream()
                .map(pending -> pending.amendment().originalId())
                .filter(this::isClosed)
                .flatMap(id -> Stream.of(Key.of(id), new Key(id.source(), id.text())))
                .collect(Collectors.toSet());
        Set<FillId> closedIds = collectClosedIds(input);
        closedIds.stream()
                .map(FillId::tradeDate)
                .min(Comparator.naturalOrder())
                .ifPresent(firstDate -> findAppliedTrades(context, closedIds, firstDate, summary.position()));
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
        submitter.onUnknownName(lineNumber, reason, description);
    }

    /** Returns the closed identities that {@code input} has or refers to, and fills {@link #rebookableIds}. */
    private Set<FillId> collectClosedIds(CheckedInput input) throws IOException {
        Set<FillId> closedIds = new HashSet<>();
        input.replayCommands(new CommandSpool.Visitor() {
            @Override
            public void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length) {
                List<Trade> trades = listTrades(Command.decode(new ByteReader(buffer, offset, length)));
                boolean isRebookable = findObstacle(trades).isEmpty();
                for (Trade trade : trades) {
                    if (isClosed(trade.id())) {
                        closedIds.add(trade.id());
                        if (isRebookable) {
                            rebookableIds.add(trade.id());
                        }
                    }
                    if (trade instanceof Amendment amendment && isClosed(amendment.originalId())) {
                        closedIds.add(amendment.originalId());
                    }
                }
            }

            @Override
            public void onRejection(long lineNumber, int rowCount, Reason reason, String description) {}
        });
        return closedIds;
    }

    private void findAppliedTrades(JobContext context, Set<FillId> closedIds, LocalDate firstDate, long lastPosition) {
        Set<Key> keys = closedIds.stream().map(Key::of).collect(Collectors.toSet());
        context.openHistory()
                .scanRange(
                        DateLocator.findFirstPosition(context, firstDate),
                        lastPosition,
                        HistoryFilter.ofDatesAfter(firstDate.minusDays(1)),
                        entries -> {
                            Map<Key, AppliedTrade> matches = new HashMap<>();
                            for (HistoryEntry entry : entries) {
                                if (!entry.continuation() && entry.command() instanceof Trade trade) {
                                    FillId id = trade.id();
                                    Key key = closedIds.contains(id) ? Key.of(id) : new Key(id.source(), id.text());
                                    if (keys.contains(key)) {
                                        matches.put(key, new AppliedTrade(entry.position(), trade));
                                    }
                                }
                            }
                            return matches;
                        },
                        appliedTrades::putAll);
    }

    /** Returns what the cluster would answer if it still had the identities, unless it has applied none of them. */
    private Optional<Result> findEarlierResult(List<Trade> trades) {
        Result result = null;
        int appliedCount = 0;
        for (Trade trade : trades) {
            AppliedTrade applied = isClosed(trade.id()) ? appliedTrades.get(Key.of(trade.id())) : null;
            if (applied != null) {
                if (!applied.trade().hasSameContents(trade) && !applied.trade().hasSameContents(renameTrade(trade))) {
                    return Optional.of(Result.ofConflict(applied.position()));
                }
                appliedCount++;
                result = Result.ofDuplicate(applied.position());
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
            if (isClosed(trade.id()) && pendingOriginals.contains(Key.of(trade.id()))) {
                return Optional.of("a pending amendment names it; book their net effect as an adjustment,"
                        + " and dismiss the amendment");
            }
            if ((trade instanceof Fill fill && precedesSplit(fill.id(), fill.execution()))
                    || (trade instanceof Correction correction
                            && precedesSplit(correction.originalId(), correction.execution()))) {
                return Optional.of("a split has changed its units since; book an adjustment in the current units");
            }
        }
        return Optional.empty();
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
        if (!isClosed(id)) {
            return id;
        }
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
}
