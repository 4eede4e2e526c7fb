package io.ruthven.cli.cut;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.compare.CutDiff;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven cut diff}. */
@Command(name = "diff", description = "List the rows that differ between two cut files.")
final class DiffCommand extends BaseCommand {
    @Parameters(index = "0", paramLabel = "FROM", description = "The first cut file.")
    private Path fromFile;

    @Parameters(index = "1", paramLabel = "TO", description = "The second cut file.")
    private Path toFile;

    @Option(names = "--slices", paramLabel = "A-B", description = "Compare only the rows of these slices.")
    private @Nullable SliceRange slices;

    @Override
    protected ExitStatus runCommand() throws IOException {
        try (Cut from = CutCommand.openCut(fromFile, slices);
                Cut to = CutCommand.openCut(toFile, slices)) {
            return printChanges(from, to);
        }
    }

    private ExitStatus printChanges(Cut from, Cut to) {
        if (slices != null && from.getSliceCount() != to.getSliceCount()) {
            throw new UsageException("--slices needs equal slice counts, but " + fromFile + " has "
                    + from.getSliceCount() + " and " + toFile + " has " + to.getSliceCount());
        }
        CutDiff diff = new CutDiff(from, to);
        Iterable<JsonObject> rows =
                () -> diff.streamChanges().map(DiffCommand::describeChange).iterator();
        printResult(new JsonObject()
                .put("from_position", from.getPosition())
                .put("to_position", to.getPosition())
                .put("changed_row_count", diff.streamChanges().count())
                .put("rows", rows));
        return ExitStatus.SUCCESS;
    }

    private static JsonObject describeChange(CutDiff.Change change) {
        return new JsonObject()
                .put("account_id", change.accountId())
                .put("instrument_id", change.instrument().id())
                .put("symbol", change.instrument().symbol())
                .put("change", change.kind())
                .put("from_quantity", change.from().quantity())
                .put("to_quantity", change.to().quantity())
                .put(
                        "quantity_change",
                        change.to().quantity().subtract(change.from().quantity()))
                .put("from_cash", change.from().cash())
                .put("to_cash", change.to().cash())
                .put("cash_change", change.to().cash().subtract(change.from().cash()));
    }
}
