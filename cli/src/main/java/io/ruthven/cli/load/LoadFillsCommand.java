package io.ruthven.cli.load;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.FillParser;
import io.ruthven.eod.BookingScanner;
import io.ruthven.eod.JobContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven load fills}. */
@Command(
        name = "fills",
        description = {
            "Book fills, cancels and corrections.",
            "Columns: trade_date, source, fill_id, account_id, instrument_id, quantity, price; optional side, currency,"
                    + " execution_time, action, original_fill_id, original_trade_date, group_id."
        })
final class LoadFillsCommand extends CsvLoadCommand {
    @Option(
            names = "--rebook-closed-dates",
            description = "Book the rows of closed dates that the history lacks under the first open date, once.")
    private boolean rebooksClosedDates;

    @Option(
            names = "--extracts",
            paramLabel = "DIR",
            description =
                    "For --rebook-closed-dates: holds the output directories of eod, whose archives replace deleted history.")
    private @Nullable Path extractsDirectory;

    @Option(
            names = "--whole-cancels",
            description =
                    "Every cancel is of a whole fill, so its quantity is not compared with the booking that it names.")
    private boolean hasWholeCancels;

    private @Nullable RuthvenClient client;
    private int stateMachineVersion;

    @Override
    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        client = clients.get(0);
        return super.loadFile(clients);
    }

    @Override
    List<CsvColumn> getRequiredColumns() {
        return FillParser.IDENTITY_COLUMNS;
    }

    @Override
    List<CsvColumn> getUsualColumns() {
        return Stream.concat(FillParser.IDENTITY_COLUMNS.stream(), FillParser.EXECUTION_COLUMNS.stream())
                .toList();
    }

    @Override
    RowParser createParser(CsvInput input, FieldResolver resolver) {
        // A cancel of version 2 states its account and instrument, but no quantity.
        return new FillRowParser(
                input, resolver, () -> Math.min(fetchStateMachineVersion(), hasWholeCancels ? 2 : Integer.MAX_VALUE));
    }

    @Override
    CommandSpool.Visitor wrapSubmitter(CommandSubmitter submitter, CheckedInput input, String locationPrefix)
            throws IOException {
        if (!rebooksClosedDates) {
            return submitter;
        }
        JobContext context = JobContext.of(
                Objects.requireNonNull(client), unit -> startProgress(unit)::reportCount, this::printMessage);
        return new ClosedDateRebooker(
                new BookingScanner(context, extractsDirectory),
                context.client().getStatus().join().findStateMachineVersion().orElse(1),
                input,
                submitter,
                locationPrefix);
    }

    /** In doubt an amendment keeps its checks: a rejection is visible, and a dropped check is not. */
    private synchronized int fetchStateMachineVersion() {
        if (stateMachineVersion == 0) {
            stateMachineVersion = Objects.requireNonNull(client)
                    .getStatus()
                    .join()
                    .findStateMachineVersion()
                    .orElse(Integer.MAX_VALUE);
            if (stateMachineVersion == 1) {
                printMessage(
                        "state machine version 1 is active, which does not check an amendment's account, instrument or original date");
            }
        }
        return stateMachineVersion;
    }
}
