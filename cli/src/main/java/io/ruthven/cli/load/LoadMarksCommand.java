package io.ruthven.cli.load;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.query.ClusterReferences;
import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven load marks}. */
@Command(
        name = "marks",
        description = {"Load an immutable version of marks and exchange rates.", "Columns: instrument_id, mark."})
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

    @Mixin
    private CsvFormatOptions formatOptions;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        CsvOptions options = formatOptions.toCsvOptions();
        MarksVersion version = MarksVersion.of(
                versionName,
                MarksFiles.readMarks(file, options, ClusterReferences.indexInstruments(client)),
                exchangeRatesFile == null ? List.of() : MarksFiles.readExchangeRates(exchangeRatesFile, options));
        Result result = ReferenceDataLoader.loadMarks(client, version).join();
        if (result.status() == Status.CONFLICT) {
            printMessage("marks version '" + versionName + "' cannot change; load " + file + " under a new name");
        }
        JsonObject details = new JsonObject()
                .put("marks_version", versionName)
                .put("mark_count", version.getMarkCount())
                .put("exchange_rate_count", version.exchangeRates().size());
        return printCommandResult(details, result);
    }
}
