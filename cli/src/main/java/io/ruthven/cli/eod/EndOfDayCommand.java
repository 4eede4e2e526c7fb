package io.ruthven.cli.eod;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.query.PendingCommand;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven eod}. Every step is idempotent, so running the command again completes an interrupted run. */
@Command(
        name = "eod",
        description = "Pin the end-of-day cut, write its extract, then archive and close the earlier trade dates.")
public final class EndOfDayCommand extends ClientCommand {
    @Option(
            names = "--trade-date",
            required = true,
            paramLabel = "D",
            description = "The trade date, YYYY-MM-DD. It stays open; the dates before it are closed.")
    private LocalDate tradeDate;

    @Option(names = "--output-directory", required = true, paramLabel = "DIR", description = "Receives the files.")
    private Path outputDirectory;

    @Option(names = "--marks-version", paramLabel = "NAME", description = "Default: the latest version, if any.")
    private String marksVersion = "";

    @Option(names = "--restate", description = "Pin a new revision of this date's cut. Earlier revisions are kept.")
    private boolean restate;

    @Option(names = "--confirm", description = "Accept a date without fills, or closing more than one open date.")
    private boolean confirmed;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException {
        Extract extract = new Extract(outputDirectory, tradeDate);
        String requestId = "eod-" + UUID.randomUUID();
        Result pinned = client.submit(new PinEndOfDay(
                        tradeDate, requestId, marksVersion, CreateCut.FORMAT_VERSION, restate, confirmed))
                .join();
        requireSuccess(client, pinned, "pin the cut of " + tradeDate);
        JsonObject manifest;
        try (CutClient cutClient = new CutClient(client);
                Cut cut = cutClient.getCut(pinned.position()).join()) {
            requireMarksVersion(cut);
            manifest = extract.writeCut(client, cut, startProgress("later-dated changes exported"));
        }
        EndOfDay endOfDay = findEndOfDay(client, pinned.position());
        manifest.put("trade_date", tradeDate)
                .put("revision", endOfDay.revision())
                .put("closed_dates", archiveAndCloseDates(client))
                .put("late_fill_count", countLateFills(client, endOfDay))
                .put("pending_amendments", listPendingAmendments(client));
        extract.writeManifest(manifest);
        printResult(manifest);
        return ExitStatus.SUCCESS;
    }

    private void requireMarksVersion(Cut cut) {
        if (!marksVersion.isEmpty() && !marksVersion.equals(cut.getHeader().marksVersion())) {
            throw new CommandFailedException("the cut of " + tradeDate + " is already pinned with marks version '"
                    + cut.getHeader().marksVersion() + "'; pass --restate to pin one with '" + marksVersion + "'");
        }
    }

    private static EndOfDay findEndOfDay(RuthvenClient client, long position) {
        return client.listCuts().join().value().stream()
                .filter(cut -> cut.position() == position)
                .findFirst()
                .map(CutInfo::endOfDay)
                .orElseThrow(() -> new CommandFailedException("the pinned cut " + position + " was released"));
    }

    /** Returns the dates that it closed. */
    private List<LocalDate> archiveAndCloseDates(RuthvenClient client) throws IOException {
        DateCloser closer =
                new DateCloser(client, outputDirectory, unit -> startProgress(unit)::reportCount, this::printMessage);
        DateCloser.Outcome outcome = closer.closeDatesBefore(tradeDate, confirmed);
        requireSuccess(client, outcome.result(), "close the dates before " + tradeDate);
        if (!outcome.dates().isEmpty()) {
            releaseDiskSpace(client);
        }
        return outcome.dates();
    }

    /** Replicas delete the history of closed dates at a checkpoint, and an idle cluster takes none by itself. */
    private void releaseDiskSpace(RuthvenClient client) {
        Result result = client.submit(new Checkpoint()).join();
        if (!result.isSuccess()) {
            printMessage("ruthven: disk space is released at the next checkpoint: "
                    + result.reason().getDescription());
        }
    }

    /** Returns null for a closed date, whose counts the cluster no longer has. */
    private @Nullable Long countLateFills(RuthvenClient client, EndOfDay endOfDay) {
        LedgerSummary summary = client.getSummary().join().value();
        if (tradeDate.isBefore(summary.firstOpenDate())) {
            return null;
        }
        long lateCount = OpenDate.groupSources(summary.sources(), tradeDate::equals).stream()
                        .mapToLong(OpenDate::getFillCount)
                        .sum()
                - endOfDay.fillCount();
        if (lateCount > 0) {
            printMessage("ruthven: fills for " + tradeDate + " after its pinned cut: " + lateCount
                    + "; --restate pins a revision that includes them");
        }
        return lateCount;
    }

    private List<JsonObject> listPendingAmendments(RuthvenClient client) {
        List<PendingAmendment> pending = client.listPendingAmendments().join().value();
        if (!pending.isEmpty()) {
            printMessage(
                    "ruthven: pending cancels and corrections: " + pending.size() + "; see 'ruthven pending list'");
        }
        return pending.stream().map(PendingCommand::describeAmendment).toList();
    }

    private static void requireSuccess(RuthvenClient client, Result result, String operation) {
        if (result.isSuccess()) {
            return;
        }
        Reason reason = result.reason();
        String advice = switch (reason) {
            case DATE_HAS_NO_FILLS, CLOSES_SEVERAL_DATES ->
                " with --confirm. Closing cannot be undone. Open dates: "
                        + OpenDate.groupSources(
                                        client.getSummary().join().value().sources(), date -> true)
                                .stream()
                                .map(OpenDate::tradeDate)
                                .toList();
            case TIMEOUT, NO_QUORUM, OVERLOADED, ARCHIVE_INCOMPLETE -> "; it is safe to run eod again";
            default -> "";
        };
        throw new CommandFailedException(
                "cannot " + operation + ": " + reason.getLabel() + ": " + reason.getDescription() + advice);
    }
}
