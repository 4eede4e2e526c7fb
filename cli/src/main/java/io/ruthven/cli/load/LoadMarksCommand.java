package io.ruthven.cli.load;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.query.ClusterReferences;
import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvOptions;
import io.ruthven.eod.RetiredInstrumentFinder;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven load marks}. */
@Command(
        name = "marks",
        description = {
            "Load an immutable version of marks and exchange rates.",
            "Columns: instrument_id, mark; date, unless --as-of is given or these are the cluster's first marks."
        })
final class LoadMarksCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "The marks.")
    private Path file;

    @Option(names = "--marks-version", required = true, paramLabel = "NAME", description = "The name of the version.")
    private String versionName;

    @Option(
            names = "--exchange-rates",
            paramLabel = "FILE",
            description = "Columns: from_currency, to_currency, rate (the value of one unit of from_currency).")
    private @Nullable Path exchangeRatesFile;

    @Option(
            names = "--as-of",
            paramLabel = "TIME|now",
            description =
                    "When the marks were observed, such as 2026-03-02T16:00:00-05:00 (default: the latest in the column date).")
    private @Nullable String asOfOption;

    @Option(
            names = "--base",
            paramLabel = "VERSION",
            description = "Take the marks and rates that the files omit from this version.")
    private String baseVersion = "";

    @Mixin
    private CsvFormatOptions formatOptions;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        CsvOptions options = formatOptions.toCsvOptions();
        MarksDateCheck dateCheck = new MarksDateCheck(asOfOption, OffsetDateTime.now(ZoneId.systemDefault()));
        List<Mark> marks = MarksFiles.readMarks(
                file,
                exchangeRatesFile == null ? options : MarksFiles.selectRules(options, false),
                ClusterReferences.indexInstruments(client),
                new RetiredInstrumentFinder(client),
                !baseVersion.isEmpty(),
                dateCheck);
        OffsetDateTime asOf = dateCheck.resolveTime(() -> {
            List<String> names = client.getSummary().join().value().marksVersions();
            return !names.isEmpty() && !names.contains(versionName);
        });
        dateCheck.checkMarks(marks, () -> client.listSplits().join().value());
        MarksVersion version = MarksVersion.of(
                versionName,
                marks,
                exchangeRatesFile == null
                        ? List.of()
                        : MarksFiles.readExchangeRates(exchangeRatesFile, MarksFiles.selectRules(options, true)));
        Result result = stageDates(client, version.toDateCommands(dateCheck.getOtherDates()))
                .orElseGet(() -> ReferenceDataLoader.loadMarks(client, version, baseVersion, asOf)
                        .join());
        if (result.status() == Status.CONFLICT && asOfOption == null && asOf != null) {
            // The version exists. On the date of its rows, the same file got the time of its load.
            result = ReferenceDataLoader.loadMarks(client, version, baseVersion, null)
                    .join();
        }
        if (result.status() == Status.CONFLICT) {
            printMessage("marks version '" + versionName + "' cannot change; load " + file + " under a new name");
        }
        JsonObject details = new JsonObject()
                .put("marks_version", versionName)
                .put("mark_count", version.getMarkCount())
                .put("exchange_rate_count", version.exchangeRates().size());
        if (asOf != null && result.isSuccess()) {
            List<String> names = client.getSummary().join().value().marksVersions();
            details.put("live_marks_version", names.get(names.size() - 1));
        }
        return printCommandResult(details, result);
    }

    /** Returns the first failure, if any. A conflict only shows that the version exists, which its load then reports. */
    private static Optional<Result> stageDates(RuthvenClient client, List<MarksChunk> commands) {
        if (commands.isEmpty() || client.getHistoryClient().findActiveVersion().orElse(3) < 3) {
            return Optional.empty();
        }
        List<CompletableFuture<Result>> results =
                commands.stream().map(client::submit).toList();
        return results.stream()
                .map(CompletableFuture::join)
                .filter(result -> !result.isSuccess() && result.status() != Status.CONFLICT)
                .findFirst();
    }
}
