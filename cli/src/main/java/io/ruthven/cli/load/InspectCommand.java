package io.ruthven.cli.load;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.file.OutputFile;
import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.ColumnValues;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.MappingRule.Kind;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.MappingDraft;
import io.ruthven.csv.booking.ReferenceIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven load inspect}. It needs no cluster. */
@Command(
        name = "inspect",
        description = {
            "Draft the mapping of a file of bookings: a rule for each column that the loader does not read.",
            "With --mapping, the draft keeps those rules and adds the new columns and values."
        })
final class InspectCommand extends BaseCommand {
    enum FileKind {
        FILLS,
        POSITIONS,
        ADJUSTMENTS,
        TRANSFERS,
        EXPIRIES,
        SPLITS,
        REVERSALS
    }

    @Parameters(paramLabel = "FILE", description = "The input file.")
    private Path file;

    @Option(names = "--output", required = true, paramLabel = "MAPPING", description = "The draft, a CSV file.")
    private Path outputFile;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description =
                    "The loader: fills (the default), positions, adjustments, transfers, expiries, splits or reversals.")
    private FileKind kind = FileKind.FILLS;

    /** Scripts pass it to every subcommand of {@code load}. */
    @SuppressWarnings("UnusedVariable")
    @Option(names = "--config", hidden = true)
    private @Nullable Path configFile;

    @Mixin
    private CsvFormatOptions formatOptions;

    @Override
    protected ExitStatus runCommand() throws IOException {
        CsvLoadCommand loader = createLoader();
        CsvOptions options = formatOptions.toCsvOptions();
        try (CsvInput input = CsvInput.openForInspection(file, options, loader.getUsualColumns())) {
            loader.createCheckedParser(
                    input,
                    new FieldResolver(ReferenceIndex.ofAccounts(List::of), ReferenceIndex.ofInstruments(List::of)));
            input.requireOverridesUsed();
            List<ColumnValues> columns = input.surveyUndeclaredColumns();
            ColumnMapping draft = MappingDraft.draftMapping(input, options.mapping());
            OutputFile.writeFile(outputFile, draft::writeRules);
            List<String> missingColumns = input.getMissingColumns().stream()
                    .map(column -> column.names().get(0))
                    .toList();
            JsonObject result = new JsonObject()
                    .put("mapping", outputFile.toString())
                    .put("rule_count", draft.rules().size())
                    .put(
                            "unread_columns",
                            columns.stream().map(ColumnValues::getHeader).toList())
                    .put("missing_columns", missingColumns);
            printResult(result, out -> {
                columns.forEach(column -> out.println(column.describeValues()));
                if (!missingColumns.isEmpty()) {
                    out.println("State a header or a constant for " + String.join(", ", missingColumns) + ".");
                }
                if (draft.rules().stream()
                        .anyMatch(rule -> (rule.kind() == Kind.SIDE || rule.kind() == Kind.ACTION)
                                && rule.meaning().isEmpty())) {
                    out.println("State the meaning of each side and action that has none.");
                }
                out.println("Review " + outputFile + ", and pass it as --mapping. Each 'allow' and 'ignore' says that"
                        + " such a row is an ordinary booking; change it to 'skip' or 'read' where it is not.");
            });
            return ExitStatus.SUCCESS;
        }
    }

    private CsvLoadCommand createLoader() {
        return switch (kind) {
            case FILLS -> new LoadFillsCommand();
            case POSITIONS -> new LoadPositionsCommand();
            case ADJUSTMENTS -> new BackOfficeCommands.Adjustments();
            case TRANSFERS -> new BackOfficeCommands.Transfers();
            case EXPIRIES -> new BackOfficeCommands.Expiries();
            case SPLITS -> new BackOfficeCommands.Splits();
            case REVERSALS -> new BackOfficeCommands.Reversals();
        };
    }
}
