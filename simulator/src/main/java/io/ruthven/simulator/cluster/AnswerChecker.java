package io.ruthven.simulator.cluster;

import io.ruthven.client.Versioned;
import io.ruthven.client.read.NamedRow;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.FrameInterceptor.SentFrame;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.trace.Trace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Checks what clients receive against the model. */
final class AnswerChecker {
    /** Occurs in the text of a NullPointerException, IllegalStateException and the like. */
    private static final String PROGRAMMING_ERROR_PREFIX = "java.lang.";

    private final ReferenceModel model;
    private final Trace trace;
    private final OrderChecker orderChecker;
    private final Set<Long> appliedPositions = new HashSet<>();
    private final Map<Long, byte[]> cutFiles = new HashMap<>();
    private final Map<Long, String> cutChecksums = new HashMap<>();
    private final Set<String> cutRequestIds = new HashSet<>();
    private long acknowledgedPosition;

    AnswerChecker(ReferenceModel model, Trace trace) {
        this.model = model;
        this.trace = trace;
        orderChecker = new OrderChecker(model);
    }

    OrderChecker getOrderChecker() {
        return orderChecker;
    }

    /** Returns the highest position in any client's results. */
    long getAcknowledgedPosition() {
        return acknowledgedPosition;
    }

    /** Returns whether no client has used {@code requestId} before. */
    boolean recordCutRequest(String requestId) {
        return cutRequestIds.add(requestId);
    }

    void checkResult(Command command, Result result) {
        if (!model.getResults().isValidResult(command, result)) {
            throw new AssertionError("wrong result: " + result + " for " + command + ", "
                    + model.getResults().describeResults(command));
        }
        if (result.status() == Status.APPLIED && !appliedPositions.add(result.position())) {
            throw new AssertionError("two submissions received " + result + " for " + command);
        }
        acknowledgedPosition = Math.max(acknowledgedPosition, result.position());
        trace.countEvent(classifyResult(result));
    }

    void checkRead(int accountId, int instrumentId, long minPosition, Versioned<List<PositionRow>> answer) {
        checkPosition(minPosition, answer);
        checkSelectedRows(id -> id == accountId, instrumentId, answer.position(), answer.value());
        trace.countEvent(Counter.READ_VERIFIED);
    }

    void checkRowScan(Query.Rows query, long minPosition, Versioned<List<PositionRow>> answer) {
        checkPosition(minPosition, answer);
        Set<Integer> accountIds = model.getAccountsAt(answer.position()).values().stream()
                .filter(account -> query.desk().isEmpty() || account.desk().equals(query.desk()))
                .map(Account::id)
                .collect(Collectors.toSet());
        checkSelectedRows(accountIds::contains, query.instrumentId(), answer.position(), answer.value());
        trace.countEvent(Counter.ROW_SCAN_VERIFIED);
    }

    void checkNamedRows(Query.Rows query, long minPosition, Versioned<List<NamedRow>> answer) {
        checkRowScan(
                query,
                minPosition,
                new Versioned<>(
                        answer.position(),
                        answer.value().stream().map(NamedRow::row).toList()));
        Map<Integer, Account> accounts = model.getAccountsAt(answer.position());
        for (NamedRow named : answer.value()) {
            Account account = accounts.get(named.row().accountId());
            if (account == null || !account.name().equals(named.accountName())) {
                throw new AssertionError(
                        "wrong name at position " + answer.position() + ": " + named + " of " + account);
            }
        }
    }

    void checkLookup(ReferenceFilter filter, long minPosition, Versioned<List<Account>> answer) {
        checkPosition(minPosition, answer);
        Set<Integer> ids = filter
                .selectAccounts(model.getAccountsAt(answer.position()).values())
                .stream()
                .map(Account::id)
                .collect(Collectors.toSet());
        checkAccounts(answer.position(), ids::contains, answer.value());
    }

    void checkAccountList(long minPosition, Versioned<List<Account>> answer) {
        checkPosition(minPosition, answer);
        checkAccounts(answer.position(), id -> true, answer.value());
        trace.countEvent(Counter.ACCOUNT_LIST_VERIFIED);
    }

    void checkCut(long position, SliceRange slices, Cut cut) {
        if (cut.getPosition() != position
                || !model.findMarksVersion(position)
                        .equals(Optional.of(cut.getHeader().marksVersion()))) {
            throw new AssertionError("wrong cut header: " + cut.getHeader() + " for position " + position
                    + " with marks " + model.findMarksVersion(position));
        }
        String firstChecksum = cutChecksums.computeIfAbsent(position, key -> cut.getChecksum());
        if (!firstChecksum.equals(cut.getChecksum())) {
            throw new AssertionError(
                    "cut " + position + " has the checksums " + firstChecksum + " and " + cut.getChecksum());
        }
        if (!cut.getSlices().equals(slices)) {
            throw new AssertionError("cut " + position + " has the slices " + cut.getSlices() + "; expected " + slices);
        }
        model.getAttributes().checkAttributes(cut);
        if (!cut.hasAllSlices()) {
            checkPartialCut(cut);
            return;
        }
        if (cut.getFormatVersion() == CutRoot.FORMAT_VERSION) {
            trace.countEvent(ShardCounter.WHOLE_CUT_VERIFIED);
        }
        byte[] file = encodeCut(cut);
        byte[] firstFile = cutFiles.putIfAbsent(position, file);
        if (firstFile == null) {
            checkRows("cut " + position, model.getRowsAt(position), Row.decodeRows(cut));
            checkAccounts(position, id -> true, cut.decodeAccounts());
        } else if (!Arrays.equals(firstFile, file)) {
            throw new AssertionError(
                    "two downloads of cut " + position + " differ at byte " + Arrays.mismatch(firstFile, file));
        }
        trace.countEvent(firstFile == null ? Counter.CUT_VERIFIED : Counter.CUT_FETCHED_AGAIN);
    }

    private void checkPartialCut(Cut cut) {
        long position = cut.getPosition();
        IntPredicate isSelected =
                accountId -> cut.getSlices().containsSlice(Slices.getSlice(accountId, cut.getSliceCount()));
        checkRows(
                "slices " + cut.getSlices() + " of cut " + position,
                model.getRowsAt(position).stream()
                        .filter(row -> isSelected.test(row.accountId()))
                        .toList(),
                Row.decodeRows(cut));
        checkAccounts(position, isSelected, cut.decodeAccounts());
        trace.countEvent(ShardCounter.PARTIAL_CUT_VERIFIED);
    }

    /** The list has each retained cut up to its position once, in order, and nothing that is not a cut. */
    void checkCutList(Versioned<List<CutInfo>> answer) {
        List<Long> actual = answer.value().stream().map(CutInfo::position).toList();
        List<Long> expected = model.getCutPositions().stream()
                .filter(position -> position <= answer.position())
                .filter(position ->
                        (!model.mayBeExpired(position) && model.getRequestPosition(position) <= answer.position())
                                || actual.contains(position))
                .toList();
        if (!actual.equals(expected)) {
            throw new AssertionError(
                    "wrong cuts at position " + answer.position() + ": expected " + expected + ", found " + actual);
        }
        trace.countEvent(Counter.CUT_LIST_VERIFIED);
    }

    /** The row changes in the history must explain the difference between the portfolios at its two ends. */
    void checkHistory(long firstPosition, HistoryPage page) {
        List<RowChange> changes = page.entries().stream()
                .flatMap(entry -> entry.changes().stream())
                .toList();
        checkRows(
                "history from " + firstPosition,
                model.getRowsAt(page.nextPosition() - 1),
                Row.applyChanges(model.getRowsAt(firstPosition - 1), changes));
        trace.countEvent(Counter.HISTORY_VERIFIED);
    }

    /** A released cut may be retained again while a download that began at {@code startPosition} fails. */
    void checkFetchFailure(long position, long startPosition, Throwable failure) {
        if (model.getRequestPosition(position) > Math.max(position, startPosition)
                && RequestFailedException.fromCause(failure).getCode() == ErrorCode.CUT_EXPIRED) {
            checkFailure(failure);
        } else {
            checkCutFailure(position, failure);
        }
    }

    void checkCutFailure(long position, Throwable failure) {
        ErrorCode code = RequestFailedException.fromCause(failure).getCode();
        if ((code == ErrorCode.CUT_EXPIRED && !model.mayBeExpired(position))
                || (code == ErrorCode.CUT_NOT_FOUND && model.isCertainCut(position))) {
            throw new AssertionError("retained cut " + position + " is reported as " + code, failure);
        }
        if (code == ErrorCode.CUT_EXPIRED) {
            trace.countEvent(Counter.CUT_EXPIRED);
        } else {
            checkFailure(failure);
        }
    }

    /** A request may fail, but not because acknowledged history is missing or because of a programming error. */
    void checkFailure(Throwable failure) {
        RequestFailedException cause = RequestFailedException.fromCause(failure);
        if (cause.getCode() == ErrorCode.HISTORY_CONFLICT
                || String.valueOf(cause.getMessage()).contains(PROGRAMMING_ERROR_PREFIX)) {
            throw new AssertionError("a request failed with " + cause, failure);
        }
        trace.countEvent(Counter.REQUEST_FAILED_VISIBLY);
    }

    /** A replica reports an exception inside a future as a retryable failure, which the client's retry would hide. */
    static void checkFrame(SentFrame frame) {
        String text = new String(frame.bytes(), StandardCharsets.ISO_8859_1);
        if (text.contains(PROGRAMMING_ERROR_PREFIX)) {
            throw new AssertionError(
                    "a replica answered with " + text.substring(text.indexOf(PROGRAMMING_ERROR_PREFIX)));
        }
    }

    private void checkPosition(long minPosition, Versioned<?> answer) {
        if (answer.position() < minPosition || answer.position() > model.getPosition()) {
            throw new AssertionError("a read shows position " + answer.position() + "; expected " + minPosition + " to "
                    + model.getPosition());
        }
    }

    private void checkSelectedRows(
            IntPredicate accountFilter, int instrumentId, long position, List<PositionRow> rows) {
        List<Row> expected = model.getRowsAt(position).stream()
                .filter(row -> accountFilter.test(row.accountId())
                        && (instrumentId == 0 || row.instrumentId() == instrumentId))
                .toList();
        List<Row> actual = rows.stream()
                .map(row -> new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash()))
                .toList();
        checkRows("read at position " + position, expected, actual);
    }

    private void checkAccounts(long position, IntPredicate accountFilter, List<Account> actual) {
        List<Account> expected = model.getAccountsAt(position).values().stream()
                .filter(account -> accountFilter.test(account.id()))
                .toList();
        if (!expected.equals(actual)) {
            throw new AssertionError(
                    "wrong accounts at position " + position + ": expected " + expected + ", found " + actual);
        }
    }

    private static Counter classifyResult(Result result) {
        return switch (result.status()) {
            case APPLIED -> result.reason() == Reason.PENDING ? Counter.RESULT_PENDING : Counter.RESULT_APPLIED;
            case DUPLICATE -> Counter.RESULT_DUPLICATE;
            case CONFLICT -> Counter.RESULT_CONFLICT;
            case REJECTED -> Counter.RESULT_REJECTED;
            case UNKNOWN ->
                switch (result.reason()) {
                    case DATE_CLOSED -> Counter.RESULT_DATE_CLOSED;
                    case DISK_FULL -> Counter.RESULT_DISK_FULL;
                    case MEMORY_FULL -> Counter.RESULT_MEMORY_FULL;
                    default -> Counter.RESULT_UNKNOWN;
                };
        };
    }

    private static void checkRows(String subject, List<Row> expected, List<Row> actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("wrong rows or row order in " + subject + ": expected "
                    + expected.stream().filter(row -> !actual.contains(row)).toList() + ", found "
                    + actual.stream().filter(row -> !expected.contains(row)).toList());
        }
    }

    private static byte[] encodeCut(Cut cut) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try {
            cut.writeTo(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file.toByteArray();
    }
}
