package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.UpdateAccount;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Follows the committed log, and tells which rows and cuts a client may see. */
public final class ReferenceModel {
    static final Result REJECTED = Result.ofRejected(Reason.NONE);

    private final BookingModel bookingModel = new BookingModel();
    private final Book book = bookingModel.book;
    private final ResultModel results = new ResultModel(this, bookingModel);
    private final AttributeModel attributes = new AttributeModel();
    private final MarksModel marks = new MarksModel(book);
    private final Map<String, Long> cutsByRequestId = new HashMap<>();
    private final Map<Long, String> marksVersionsByCut = new TreeMap<>();
    private final NavigableMap<LocalDate, Long> endOfDayCuts = new TreeMap<>();

    private final List<FillId> appliedIds = new ArrayList<>();
    private final Map<Long, Long> pastCutRequests = new HashMap<>();
    private final Set<Long> uncertainCuts = new HashSet<>();
    private final Set<Long> pinnedCuts = new HashSet<>();
    private final Set<Long> releasedCuts = new HashSet<>();

    private long position;
    private long skippedCommandCount;
    private final Map<String, Long> entryCutsByMarks = new HashMap<>();

    private final NavigableMap<Long, List<Account>> accountDefinitions = new TreeMap<>();

    private LocalDate firstUnarchivedDate = LocalDate.EPOCH;
    private long archivedPosition;
    private final RetentionModel retention = new RetentionModel();
    private long deletedPosition;
    private long version1DeletedPosition;
    private final NavigableSet<Long> version1Checkpoints = new TreeSet<>();

    /** At least the oldest position that version 1 left. */
    private long version1OldestPosition;

    private int firstVersion;
    private int version = 1;

    public long getPosition() {
        return position;
    }

    /** Returns the position above which the fill history must be retained. */
    public long getDeletablePosition() {
        return Math.max(deletedPosition, version1DeletedPosition);
    }

    /** Returns the position from which every past cut must be available. */
    public long getMaxOldestPosition() {
        return Math.max(deletedPosition, version1OldestPosition);
    }

    public long getSkippedCommandCount() {
        return skippedCommandCount;
    }

    public AttributeModel getAttributes() {
        return attributes;
    }

    public ResultModel getResults() {
        return results;
    }

    /** Returns the version of the first genesis, or 0 before it. */
    int getFirstVersion() {
        return firstVersion;
    }

    public int getVersion() {
        return version;
    }

    public boolean isAtLeastVersion3() {
        return book.isAtLeastVersion3();
    }

    public boolean isVersion1() {
        return book.isVersion1();
    }

    public List<Row> getRowsAt(long rowsPosition) {
        return book.getRowsAt(rowsPosition);
    }

    /** Returns the definitions that were in force at {@code accountsPosition}, in the order of their IDs. */
    public Map<Integer, Account> getAccountsAt(long accountsPosition) {
        Map<Integer, Account> accounts = new TreeMap<>();
        accountDefinitions.headMap(accountsPosition, true).values().stream()
                .flatMap(List::stream)
                .forEach(account -> accounts.put(account.id(), account));
        return accounts;
    }

    /** Returns the identities of the applied bookings of one trade date, in log order. */
    public List<FillId> getAppliedIds(LocalDate tradeDate) {
        return appliedIds.stream()
                .filter(id -> id.tradeDate().equals(tradeDate))
                .toList();
    }

    public List<Long> getCutPositions() {
        return List.copyOf(marksVersionsByCut.keySet());
    }

    /** Returns the marks version of the cut at {@code cutPosition}, if a cut was taken there. */
    public Optional<String> findMarksVersion(long cutPosition) {
        return Optional.ofNullable(marksVersionsByCut.get(cutPosition));
    }

    /** Returns the position of the cut with {@code requestId}, or 0 if there is none. */
    public long findCutPosition(String requestId) {
        return cutsByRequestId.getOrDefault(requestId, 0L);
    }

    /** Returns the position of the command that retained the cut. */
    public long getRequestPosition(long cutPosition) {
        return pastCutRequests.getOrDefault(cutPosition, cutPosition);
    }

    public boolean isCertainCut(long cutPosition) {
        return marksVersionsByCut.containsKey(cutPosition) && !uncertainCuts.contains(cutPosition);
    }

    boolean isUncertainCut(long cutPosition) {
        return uncertainCuts.contains(cutPosition);
    }

    public boolean mayBeExpired(long cutPosition) {
        boolean isOld = cutPosition <= retention.getExpiredPosition() && !pastCutRequests.containsKey(cutPosition);
        return uncertainCuts.contains(cutPosition)
                || releasedCuts.contains(cutPosition)
                || ((isOld || cutPosition < deletedPosition) && !pinnedCuts.contains(cutPosition));
    }

    public boolean isSharded() {
        return book.isSharded;
    }

    public void beginEntry(long leaderTimeMicros) {
        retention.beginEntry(leaderTimeMicros);
        entryCutsByMarks.clear();
    }

    /** Passes a position whose command has no effect and no result. */
    public void skipCommand() {
        book.position = ++position;
        skippedCommandCount++;
        retention.applyCommand(new AdvanceLogTime());
    }

    /** Applies the command at the next log position. */
    public void applyCommand(Command command) {
        if (command instanceof CommitAction commit && commit.result().reason() == Reason.ACTION_TOO_LARGE) {
            bookingModel.refusedPosition = commit.position();
        }
        book.position = ++position;
        results.recordCommand(position, command);
        retention.applyCommand(command);
        Result result = decideResult(command);
        if (!book.isVersion1()) {
            deletedPosition = Math.max(deletedPosition, Math.min(archivedPosition, retention.getExpiredPosition()));
        } else if (result.status() == Status.APPLIED && command.getType().takesCheckpoint()) {
            addVersion1Checkpoint();
        }
        results.recordResult(command, result);
    }

    static List<? extends Booking> getBookings(Command command) {
        if (command instanceof Group group) {
            return group.members();
        }
        return command instanceof Booking booking ? List.of(booking) : List.of();
    }

    private Result decideResult(Command command) {
        if (book.isVersion1() && command.getMinVersion() > 1) {
            throw new AssertionError("a command of version 2 was logged at " + position + " under version 1");
        }
        if (command instanceof Booking || command instanceof Group) {
            return applyBookings(getBookings(command));
        } else if (command instanceof CreateCut cut) {
            return createOrShareCut(cut);
        } else if (command instanceof CreatePastCut cut) {
            return createPastCut(cut);
        } else if (command instanceof PinEndOfDay pin) {
            return pinEndOfDay(pin);
        } else if (command instanceof FreezeDates freeze) {
            return freezeDates(freeze.tradeDate());
        } else if (command instanceof CloseDates close) {
            return closeDates(close);
        } else if (command instanceof MarksChunk chunk) {
            return marks.stageChunk(chunk);
        } else if (command instanceof CommitMarks commit) {
            return commitMarks(command, commit.version(), false);
        } else if (command instanceof CommitDatedMarks dated) {
            return commitMarks(command, dated.commit().version(), dated.asOf() != null);
        }
        return applySimpleCommand(command) ? Result.ofApplied(position) : REJECTED;
    }

    /** Version 2 rejects the repeat of an unloaded version whose history is deleted, which depends on the checkpoints. */
    private Result commitMarks(Command command, String version, boolean isDated) {
        Result result = marks.commitVersion(version, isDated);
        if (result.status() == Status.DUPLICATE
                && !book.isAtLeastVersion3()
                && !marks.isLoaded(version)
                && result.position() <= getMaxOldestPosition()) {
            results.recordDeletedMarks(command);
        }
        return result;
    }

    private Result applyBookings(List<? extends Booking> bookings) {
        Result result = bookingModel.applyBookings(bookings);
        if (result.status() == Status.APPLIED) {
            // The history shows each row of a batch as an opening position with the batch's identity.
            bookings.forEach(booking -> appliedIds.addAll(Collections.nCopies(
                    booking instanceof OpeningBatch batch ? batch.rows().getRowCount() : 1, booking.id())));
        }
        return result;
    }

    private void defineAccounts(List<Account> accounts) {
        accounts.forEach(account -> book.accountIds.add(account.id()));
        accountDefinitions.put(position, accounts);
    }

    private boolean applySimpleCommand(Command command) {
        if (command instanceof PutAccount put) {
            defineAccounts(List.of(put.account()));
        } else if (command instanceof PutAccounts put) {
            defineAccounts(put.listAccounts());
        } else if (command instanceof UpdateAccount update) {
            Account stated = update.account();
            Account current = getAccountsAt(position).getOrDefault(stated.id(), stated);
            return applySimpleCommand(new PutAccount(new Account(
                    stated.id(),
                    (update.statedFields().contains(UpdateAccount.Field.NAME) ? stated : current).name(),
                    (update.statedFields().contains(UpdateAccount.Field.DESK) ? stated : current).desk())));
        } else if (command instanceof SetAttributes change) {
            return attributes.applyCommand(change, book);
        } else if (command instanceof PutInstrument put) {
            if (book.retiredIds.contains(put.instrument().id())) {
                return false;
            }
            book.instruments.put(put.instrument().id(), put.instrument());
        } else if (command instanceof Genesis genesis) {
            version = Math.max(version, genesis.stateMachineVersion());
            firstVersion = firstVersion == 0 ? genesis.stateMachineVersion() : firstVersion;
            if (book.isVersion1() && genesis.stateMachineVersion() > 2) {
                marks.activateVersion3(endOfDayCuts.values());
            }
            if (book.isVersion1() && genesis.stateMachineVersion() > 1) {
                book.activateVersion2();
            }
            if (!book.isAtLeastVersion3() && genesis.stateMachineVersion() >= 3) {
                bookingModel.activateVersion3();
            }
            if (Feature.STATELESS_REJECTIONS.isActiveIn(genesis.stateMachineVersion())) {
                bookingModel.ignoreAttempts();
            }
        } else if (command instanceof StartSharding || command instanceof DropLocalRows) {
            // The model does not know whether a drop applies, so any attempt permits deferrals.
            book.isSharded = true;
        } else if (command instanceof RestoreMarks fragment && fragment.isLast()) {
            marks.loadVersion(fragment.version());

        } else if (command instanceof DismissPending dismissal) {
            return bookingModel.dismissPending(dismissal.amendmentId());
        } else if (command instanceof DeleteHistory deletion) {
            if (deletion.position() > archivedPosition) {
                return false;
            }
            deletedPosition = Math.max(deletedPosition, deletion.position());
        } else if (command instanceof ReleaseCut release) {
            releasedCuts.add(release.position());
            return marksVersionsByCut.containsKey(release.position());
        }
        return true;
    }

    private Result createOrShareCut(CreateCut cut) {
        if (cut.formatVersion() != CreateCut.FORMAT_VERSION
                && !Feature.CUT_FORMAT_2.isActiveIn(version)
                && !cutsByRequestId.containsKey(cut.requestId())) {
            return REJECTED;
        }
        Long sharedPosition = entryCutsByMarks.get(cut.formatVersion() + ":" + cut.marksVersion());
        if (sharedPosition != null) {
            cutsByRequestId.putIfAbsent(cut.requestId(), sharedPosition);
        }
        Result result =
                createCut(cut.requestId(), cut.marksVersion().isEmpty() ? marks.getLiveVersion() : cut.marksVersion());
        if (result.status() == Status.APPLIED) {
            entryCutsByMarks.put(cut.formatVersion() + ":" + cut.marksVersion(), position);
        }
        return result;
    }

    /** Version 1 keeps the segments that are not archived, and the checkpoints of retained cuts. */
    private void addVersion1Checkpoint() {
        version1Checkpoints.add(position);
        Long firstComplete = version1Checkpoints.floor(version1DeletedPosition);
        if (firstComplete != null) {
            long firstCut = marksVersionsByCut.keySet().stream()
                    .filter(cut -> cut >= firstComplete && !mayBeExpired(cut))
                    .findFirst()
                    .orElse(position);
            version1OldestPosition = Objects.requireNonNull(version1Checkpoints.floor(firstCut));
        }
    }

    boolean isRebuildable(long cutPosition) {
        return cutPosition >= getMaxOldestPosition();
    }

    /** The model knows no checkpoints, so a cut in history that may be deleted may have been refused. */
    private Result createPastCut(CreatePastCut cut) {
        long cutPosition = cut.position();
        if (cutPosition >= position || (pinnedCuts.contains(cutPosition) && releasedCuts.contains(cutPosition))) {
            return REJECTED;
        }
        if (!marksVersionsByCut.containsKey(cutPosition) || releasedCuts.contains(cutPosition)) {
            pastCutRequests.put(cutPosition, position);
        }
        if (isRebuildable(cutPosition)) {
            releasedCuts.remove(cutPosition);
        } else if (!marksVersionsByCut.containsKey(cutPosition)) {
            uncertainCuts.add(cutPosition);
        }
        cutsByRequestId.put(cut.requestId(), cutPosition);
        marksVersionsByCut.putIfAbsent(cutPosition, marks.getLiveVersionAt(cutPosition));
        return Result.ofDuplicate(cutPosition);
    }

    private Result createCut(String requestId, String marksVersion) {
        Long existing = cutsByRequestId.putIfAbsent(requestId, position);
        if (existing != null) {
            return Result.ofDuplicate(existing);
        }
        marksVersionsByCut.put(position, marksVersion);
        marks.recordUse(marksVersion);
        return Result.ofApplied(position);
    }

    /** The workload confirms every end of day, so the rules for unconfirmed ones are not modelled. */
    private Result pinEndOfDay(PinEndOfDay pin) {
        Long existing = cutsByRequestId.get(pin.requestId());
        if (existing == null && !pin.restate()) {
            existing = endOfDayCuts.get(pin.tradeDate());
        }
        if (existing != null) {
            return Result.ofDuplicate(existing);
        }
        if (pin.tradeDate().isBefore(book.firstOpenDate)) {
            return REJECTED;
        }
        Long earlierRevision = endOfDayCuts.get(pin.tradeDate());
        String defaultMarksVersion = earlierRevision == null || book.isVersion1()
                ? marks.getLiveVersion()
                : findMarksVersion(earlierRevision).orElseThrow();
        String marksVersion = pin.marksVersion().isEmpty() ? defaultMarksVersion : pin.marksVersion();
        if (!marks.isLoaded(marksVersion) && !marks.getLiveVersion().isEmpty()) {
            return REJECTED;
        }
        endOfDayCuts.put(pin.tradeDate(), position);
        pinnedCuts.add(position);
        return createCut(pin.requestId(), marksVersion);
    }

    private Result freezeDates(LocalDate tradeDate) {
        if (!tradeDate.isAfter(book.firstOpenDate)) {
            return Result.ofDuplicate(book.closurePosition);
        }
        if (!endOfDayCuts.containsKey(tradeDate)) {
            return REJECTED;
        }
        book.firstOpenDate = tradeDate;
        limitArchivedPosition();
        book.closurePosition = position;
        return Result.ofApplied(position);
    }

    /** No booking of a frozen date counts as archived. */
    private void limitArchivedPosition() {
        archivedPosition = book.firstPositions.subMap(firstUnarchivedDate, book.firstOpenDate).values().stream()
                .map(first -> first - 1)
                .reduce(archivedPosition, Math::min);
    }

    private Result closeDates(CloseDates close) {
        LocalDate endDate = Collections.max(List.of(firstUnarchivedDate, close.tradeDate()));
        Map<LocalDate, Long> lastPositions = new TreeMap<>(book.lastPositions).subMap(firstUnarchivedDate, endDate);
        if (!close.tradeDate().isAfter(book.firstOpenDate) && lastPositions.isEmpty()) {
            return Result.ofDuplicate(book.closurePosition);
        }
        boolean archived = lastPositions.values().stream().allMatch(last -> last <= close.archivedPosition());
        if (!archived || !endOfDayCuts.containsKey(close.tradeDate())) {
            return REJECTED;
        }
        firstUnarchivedDate = endDate;
        book.firstOpenDate = Collections.max(List.of(book.firstOpenDate, close.tradeDate()));
        book.closurePosition = position;
        archivedPosition = Math.max(archivedPosition, close.archivedPosition());
        limitArchivedPosition();
        if (book.isVersion1()) {
            version1DeletedPosition = archivedPosition;
        }
        Optional.ofNullable(endOfDayCuts.lowerEntry(close.tradeDate()))
                .ifPresent(previous -> marks.discardBefore(previous.getValue()));
        return Result.ofApplied(position);
    }
}
