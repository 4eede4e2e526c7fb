package io.ruthven.cli.history;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.query.ClusterReferences;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.eod.DateLocator;
import io.ruthven.eod.JobContext;
import io.ruthven.eod.history.EntryFields;
import io.ruthven.eod.history.HistoryColumn;
import io.ruthven.eod.history.HistoryCsv;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterators;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven fills}. */
@Command(
        name = "fills",
        description = "Look up a booking, or export the bookings that explain a position.",
        subcommands = {FillsCommand.Get.class, FillsCommand.Export.class})
public final class FillsCommand {
    @Command(name = "get", description = "Show a booking of an open trade date as it was applied.")
    static final class Get extends ClientCommand {
        @Option(names = "--trade-date", required = true, paramLabel = "D", description = "The trade date, YYYY-MM-DD.")
        private LocalDate tradeDate;

        @Option(
                names = "--source",
                required = true,
                paramLabel = "S",
                description = "The source; 0 is the back office.")
        private int source;

        @Option(names = "--fill-id", required = true, paramLabel = "ID", description = "The fill ID.")
        private String fillId;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            FillId id = new FillId(tradeDate, source, fillId);
            HistoryClient history = new HistoryClient(client, ForkJoinPool.commonPool());
            HistoryEntry entry = history.findFill(id).join().orElseThrow(() -> describeAbsence(client, id));
            Iterable<JsonObject> changes = () -> StreamSupport.stream(
                            Spliterators.spliteratorUnknownSize(history.iterateChanges(id, entry.position()), 0), false)
                    .map(Get::describeChange)
                    .iterator();
            printResult(toJson(EntryFields.describeEntry(entry)).put("changes", changes));
            return ExitStatus.SUCCESS;
        }

        private CommandFailedException describeAbsence(RuthvenClient client, FillId id) {
            boolean closed =
                    tradeDate.isBefore(client.getSummary().join().value().firstOpenDate());
            return new CommandFailedException(
                    closed
                            ? "date_closed: trade date " + tradeDate + " is closed; use 'fills export --from-date "
                                    + tradeDate + " --to-date " + tradeDate + "' or its archive"
                            : "not_found: fill " + id + " has not been applied");
        }

        private static JsonObject describeChange(RowChange change) {
            return toJson(EntryFields.addChange(new EnumMap<>(HistoryColumn.class), change));
        }

        private static JsonObject toJson(Map<HistoryColumn, Object> fields) {
            JsonObject json = new JsonObject();
            fields.forEach((column, value) -> json.put(column.getLabel(), value));
            return json;
        }
    }

    @Command(name = "export", description = "Write the bookings in a range of log positions or trade dates as CSV.")
    static final class Export extends ClientCommand {
        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The CSV file to write.")
        private Path outputFile;

        @Option(names = "--from", paramLabel = "N", description = "The first log position (default: 1).")
        private long fromPosition = 1;

        @Option(names = "--to", paramLabel = "N", description = "The last log position (default: the latest).")
        private @Nullable Long toPosition;

        @Option(
                names = "--from-date",
                paramLabel = "D",
                description = "The first trade date, YYYY-MM-DD. It may be closed.")
        private @Nullable LocalDate fromDate;

        @Option(names = "--to-date", paramLabel = "D", description = "The last trade date, YYYY-MM-DD.")
        private @Nullable LocalDate toDate;

        @Option(names = "--account", paramLabel = "A", description = "Only changes to this account, by ID or name.")
        private @Nullable String account;

        @Option(
                names = "--instrument",
                paramLabel = "I",
                description = "Only changes to this instrument, by ID or symbol.")
        private @Nullable String instrument;

        @Option(names = "--all-commands", description = "Also list administrative commands and unapplied bookings.")
        private boolean allCommands;

        @Option(names = "--verbatim", description = "Do not prefix ' to text that a spreadsheet would evaluate.")
        private boolean verbatim;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) throws IOException {
            if (fromPosition < 0 || (toPosition != null && toPosition < fromPosition)) {
                throw new UsageException("--from " + fromPosition + " must be at least 0 and at most --to");
            }
            LocalDate firstDate = Objects.requireNonNullElse(fromDate, LocalDate.MIN);
            LocalDate lastDate = Objects.requireNonNullElse(toDate, LocalDate.MAX);
            if (firstDate.isAfter(lastDate)) {
                throw new UsageException("--from-date " + fromDate + " is after --to-date " + toDate);
            }
            if (allCommands && (fromDate != null || toDate != null)) {
                throw new UsageException(
                        "--all-commands lists commands without a trade date, so it excludes --from-date and --to-date");
            }
            JobContext context = JobContext.of(client, unit -> startProgress(unit)::reportCount, this::printMessage);
            long latestPosition = context.readSummary().position();
            long first =
                    Math.max(fromPosition, fromDate == null ? 1 : DateLocator.findFirstPosition(context, fromDate));
            long last = toPosition == null ? latestPosition : toPosition;
            if (last > latestPosition) {
                throw new CommandFailedException(
                        "--to " + last + " is after the latest log position " + latestPosition);
            }
            HistoryFilter filter = HistoryFilter.ofRows(
                            account == null ? 0 : ClusterReferences.resolveAccount(client, account),
                            instrument == null ? 0 : ClusterReferences.resolveInstrument(client, instrument),
                            allCommands)
                    .withDates(firstDate, lastDate);
            long lineCount;
            try (OutputFile file = new OutputFile(outputFile)) {
                try (OutputStream output = file.openStream()) {
                    HistoryCsv format = verbatim ? HistoryCsv.VERBATIM : HistoryCsv.SPREADSHEET;
                    lineCount = format.exportRange(
                            context.openHistory(), first, last, filter, output, context.startProgress("rows exported"));
                }
                file.commit();
            }
            printResult(new JsonObject()
                    .put("from_position", first)
                    .put("to_position", last)
                    .put("row_count", lineCount));
            return ExitStatus.SUCCESS;
        }
    }
}
