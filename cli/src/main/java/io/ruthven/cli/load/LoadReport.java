package io.ruthven.cli.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Progress;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Counts the results of a load, describes its first failures and writes the results file. */
final class LoadReport implements ResultWindow.Listener {
    private static final int MAX_DESCRIBED_FAILURES = 20;
    private static final int PROGRESS_INTERVAL_ROWS = 64;

    private record UnknownName(long lineNumber, Reason reason, String description) {}

    private final LongFunction<String> locator;
    private final Consumer<String> messagePrinter;
    private final Progress progress;
    private final @Nullable OutputStream resultsOutput;
    private final long[] rowCountsByStatus = new long[Status.values().length];
    private final Set<Long> describedLineNumbers = new HashSet<>();
    private final RejectionExplainer explainer = new RejectionExplainer();
    private final Map<Long, String> rejectionDescriptions = new HashMap<>();
    private final Queue<UnknownName> unknownNames = new ArrayDeque<>();
    private @Nullable Set<Long> failedLineNumbers;
    private long rowNumber;
    private final RebookingCheck rebookingCheck = new RebookingCheck();
    private boolean checksRebookings;
    private long deferredFailureCount;
    private long pendingCount;
    private long cancelledCount;
    private long losingCorrectionCount;
    private long closedDateCount;
    private long rebookedCount;
    private long reversedCount;
    private long retiredCount;

    /** {@code locator} describes a line number for a message, such as "fills.csv, line 7". */
    LoadReport(
            LongFunction<String> locator,
            Consumer<String> messagePrinter,
            Progress progress,
            @Nullable OutputStream resultsOutput) {
        this.locator = locator;
        this.messagePrinter = messagePrinter;
        this.progress = progress;
        this.resultsOutput = resultsOutput;
        if (resultsOutput != null) {
            writeText(resultsOutput, "row,status,position,reason\n");
        }
    }

    @Override
    public void onResult(long lineNumber, int rowCount, Result commandResult) {
        Result result = convertPlaceholderResult(lineNumber, commandResult);
        rowCountsByStatus[result.status().getCode()] += rowCount;
        String description = result.isSuccess() ? null : rejectionDescriptions.remove(lineNumber);
        if (description != null && claimDescription(lineNumber)) {
            printFailure(description, result);
        }
        if (failedLineNumbers != null && !result.isSuccess()) {
            failedLineNumbers.add(lineNumber);
        }
        if (checksRebookings) {
            rebookingCheck.recordResult(lineNumber, result);
        }
        if (result.reason() == Reason.PENDING) {
            pendingCount += rowCount;
        } else if (result.reason() == Reason.CANCELLED) {
            cancelledCount += rowCount;
        } else if (result.reason() == Reason.DATE_CLOSED && result.status() == Status.UNKNOWN) {
            closedDateCount += rowCount;
        } else if (result.hasLosingCorrection() && ++losingCorrectionCount <= MAX_DESCRIBED_FAILURES) {
            printFailure(
                    locator.apply(lineNumber) + ": another correction of the fill outranks "
                            + (rowCount == 1 ? "this one" : "one of the " + rowCount + " rows of this group"),
                    result);
        }
        if (result.status() == Status.DUPLICATE && result.reason() == Reason.ALREADY_REVERSED) {
            reversedCount += rowCount;
            if (claimDescription(lineNumber)) {
                printFailure(
                        locator.apply(lineNumber)
                                + ": this booking_id was booked and then reversed, so the row has no effect; remove the row or give it a new booking_id",
                        result);
            }
        }
        if (result.reason() == Reason.INSTRUMENT_RETIRED) {
            retiredCount += rowCount;
            messagePrinter.accept(locator.apply(lineNumber) + ": skipping the definition of a retired instrument");
        } else if (!result.isSuccess() && claimDescription(lineNumber)) {
            explainer.addResult(locator.apply(lineNumber), result);
            printFailure(locator.apply(lineNumber) + ": " + result.reason().getDescription(), result);
        }
        for (int i = 0; i < rowCount; i++) {
            if (++rowNumber % PROGRESS_INTERVAL_ROWS == 0) {
                progress.reportCount(rowNumber);
            }
            if (resultsOutput != null) {
                String position = result.position() == 0 ? "" : Long.toString(result.position());
                writeText(
                        resultsOutput,
                        rowNumber + "," + result.status().getLabel() + "," + position + ","
                                + result.reason().getLabel() + "\n");
            }
        }
    }

    /** Counts rows that share {@code result}, unless each needs {@link #onResult} for a message or a line of results. */
    boolean tryCountRows(int rowCount, Result result) {
        if (!result.isSuccess() && deferredFailureCount < MAX_DESCRIBED_FAILURES) {
            deferredFailureCount += rowCount;
            return false;
        }
        if (resultsOutput != null || (result.isSuccess() && result.reason() != Reason.NONE)) {
            return false;
        }
        rowCountsByStatus[result.status().getCode()] += rowCount;
        closedDateCount += result.reason() == Reason.DATE_CLOSED ? rowCount : 0;
        rowNumber += rowCount;
        progress.reportCount(rowNumber);
        return true;
    }

    /** Must precede the first result of a load that calls {@link #hasFailedLine}. */
    void trackFailedLines() {
        failedLineNumbers = new HashSet<>();
    }

    /** Does not know the rows of {@link #tryCountRows}. */
    boolean hasFailedLine(long lineNumber) {
        return Objects.requireNonNull(failedLineNumbers).contains(lineNumber);
    }

    /** Must precede the first result of a load that calls {@link #checkRebookings}. */
    void enableRebookingCheck() {
        checksRebookings = true;
    }

    /** Announces a local rejection, whose {@code description} names the field and the value. It is printed in input order. */
    void describeRejection(long lineNumber, String description) {
        rejectionDescriptions.put(lineNumber, description);
    }

    /** Announces that the result of {@code lineNumber} will be that of a placeholder. */
    void addUnknownName(long lineNumber, Reason reason, String description) {
        unknownNames.add(new UnknownName(lineNumber, reason, description));
    }

    /** Counts as failed the fills that {@code input} repeats after their cancel. Call it after the last result. */
    void checkRebookings(CheckedInput input, String locationPrefix) throws IOException {
        List<String> errors = rebookingCheck.findErrors(input);
        errors.stream().limit(MAX_DESCRIBED_FAILURES).forEach(error -> messagePrinter.accept(locationPrefix + error));
        rebookedCount = errors.size();
    }

    long getFailedRowCount() {
        return rebookedCount
                + reversedCount
                - retiredCount
                + rowNumber
                - rowCountsByStatus[Status.APPLIED.getCode()]
                - rowCountsByStatus[Status.DUPLICATE.getCode()];
    }

    JsonObject toJson() {
        JsonObject json = new JsonObject();
        for (Status status : Status.values()) {
            json.put(
                    status.getLabel(),
                    rowCountsByStatus[status.getCode()] - (status == Status.REJECTED ? retiredCount : 0));
        }
        return retiredCount == 0 ? json : json.put("skipped", retiredCount);
    }

    void printSummary(RuthvenClient client) {
        explainer.printExplanations(client, messagePrinter);
        String connectionFailures = client.describeConnectionFailures();
        if (rowCountsByStatus[Status.UNKNOWN.getCode()] > 0 && !connectionFailures.isEmpty()) {
            messagePrinter.accept(connectionFailures);
        }
        if (pendingCount > 0) {
            messagePrinter.accept(pendingCount
                    + " rows arrived before their original fill; 'ruthven pending list' shows those that still wait");
        }
        if (cancelledCount > 0) {
            messagePrinter.accept(cancelledCount + " rows belong to a cancelled fill and changed no position");
        }
        if (losingCorrectionCount > 0) {
            messagePrinter.accept(
                    losingCorrectionCount
                            + " corrections changed no current position; to make one prevail, load it with a new ID and the fill's prevailing correction as its original");
        }
        if (closedDateCount > 0) {
            messagePrinter.accept(
                    closedDateCount
                            + " rows have a closed trade date; 'load fills --rebook-closed-dates' books the fills that are missing");
        }
        if (getFailedRowCount() > 0) {
            messagePrinter.accept(getFailedRowCount() + " of " + rowNumber
                    + " rows failed; --results FILE lists every row, and loading the file again is safe");
        }
    }

    private Result convertPlaceholderResult(long lineNumber, Result result) {
        UnknownName name = unknownNames.peek();
        if (name == null || name.lineNumber() != lineNumber) {
            return result;
        }
        unknownNames.remove();
        Result converted = UnknownNames.convertResult(result, name.reason());
        if (converted.reason() == name.reason() && claimDescription(lineNumber)) {
            String note = converted.position() == 0
                    ? ""
                    : "; a fill with its ID is booked at position " + converted.position();
            printFailure(name.description() + note, converted);
        }
        return converted;
    }

    private boolean claimDescription(long lineNumber) {
        return describedLineNumbers.size() < MAX_DESCRIBED_FAILURES && describedLineNumbers.add(lineNumber);
    }

    private void printFailure(String description, Result result) {
        messagePrinter.accept(description + " (" + result.status().getLabel() + ": "
                + result.reason().getLabel() + ")");
    }

    private static void writeText(OutputStream output, String text) {
        try {
            output.write(text.getBytes(US_ASCII));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
