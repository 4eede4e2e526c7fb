package io.ruthven.cli.cut;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.eod.Extract;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.risk.compare.BrokerStatement;
import io.ruthven.risk.compare.Reconciliation;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven reconcile}. */
@Command(name = "reconcile", description = "List the breaks between a cut and a broker's positions; exit 1 if any.")
public final class ReconcileCommand extends BaseCommand {
    @Option(names = "--cut", paramLabel = "FILE", description = "A cut file: every booking up to its position.")
    private @Nullable Path cutFile;

    @Option(
            names = "--eod",
            paramLabel = "DIR",
            description = "An end-of-day extract: the bookings up to its trade date.")
    private @Nullable Path endOfDayDirectory;

    @Option(
            names = "--positions",
            required = true,
            paramLabel = "FILE",
            description =
                    "The broker's CSV: account, instrument, and quantity (optionally with side) or long and short.")
    private Path positionsFile;

    @Option(names = "--listed-accounts-only", description = "Ignore accounts that the broker's file does not mention.")
    private boolean listedAccountsOnly;

    @Mixin
    private CsvFormatOptions csvFormat;

    @Override
    protected ExitStatus runCommand() throws IOException {
        try (Cut cut = openBook()) {
            return reconcileBook(cut);
        }
    }

    private ExitStatus reconcileBook(Cut cut) {
        BrokerStatement statement = BrokerStatement.readStatement(positionsFile, csvFormat.toCsvOptions(), cut);
        Reconciliation reconciliation = Reconciliation.reconcileCut(cut, statement, listedAccountsOnly);
        Iterable<JsonObject> breaks = () -> reconciliation.breaks().stream()
                .map(ReconcileCommand::describeBreak)
                .iterator();
        printResult(new JsonObject()
                .put("position", cut.getPosition())
                .put("checksum", cut.getChecksum())
                .put("matched_count", reconciliation.matchedCount())
                .put("break_count", reconciliation.breaks().size())
                .put("breaks", breaks));
        return ExitStatus.fromSuccess(reconciliation.breaks().isEmpty());
    }

    private Cut openBook() throws IOException {
        if (cutFile != null && endOfDayDirectory == null) {
            return CutFile.openCut(cutFile);
        }
        if (cutFile == null && endOfDayDirectory != null) {
            return Extract.openTradeDateView(endOfDayDirectory);
        }
        throw new UsageException("pass either --cut or --eod");
    }

    private static JsonObject describeBreak(Reconciliation.Break item) {
        JsonObject json = new JsonObject()
                .put("kind", item.kind())
                .put("account_id", item.accountId() == 0 ? null : item.accountId())
                .put("account", item.account())
                .put("instrument_id", item.instrumentId() == 0 ? null : item.instrumentId())
                .put("symbol", item.symbol())
                .put("cut_quantity", item.cutQuantity())
                .put("broker_quantity", item.brokerQuantity())
                .put("difference", item.cutQuantity().subtract(item.brokerQuantity()));
        BigDecimal brokerCash = item.brokerCash();
        return brokerCash == null
                ? json
                : json.put("cut_cash", item.cutCash())
                        .put("broker_cash", brokerCash)
                        .put("cash_difference", item.cutCash().subtract(brokerCash));
    }
}
