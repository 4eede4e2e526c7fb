package io.ruthven.cli.risk;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.csv.CsvOutput;
import io.ruthven.export.OrderedPipeline;
import io.ruthven.protocol.command.Account;
import io.ruthven.risk.report.AccountRisk;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.report.RiskReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/** Writes each account's figures as CSV, spelled as in the JSON report. An absent figure is empty. */
public final class AccountsCsv implements OrderedPipeline.BlockEncoder {
    private static final int ACCOUNTS_PER_BLOCK = 2048;
    private static final List<String> COLUMNS = List.of(
            "account_id",
            "name",
            "desk",
            "profit",
            "profit_since_eod",
            "gross_exposure",
            "net_exposure",
            "var",
            "es",
            "top_instrument_id",
            "top_instrument_es");

    private final List<AccountRisk> accounts;
    private final EndOfDayBaseline baseline;
    private final OutputStream output;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream();

    private AccountsCsv(List<AccountRisk> accounts, EndOfDayBaseline baseline, OutputStream output) {
        this.accounts = accounts;
        this.baseline = baseline;
        this.output = output;
    }

    /** Leaves {@code profit_since_eod} empty. */
    public static void writeAccounts(RiskReport report, OutputStream output) throws IOException {
        writeAccounts(report, EndOfDayBaseline.NONE, output);
    }

    static void writeAccounts(RiskReport report, EndOfDayBaseline baseline, OutputStream output) throws IOException {
        OrderedPipeline.processBlocks(
                report.accounts().size() / ACCOUNTS_PER_BLOCK + 1,
                () -> new AccountsCsv(report.accounts(), baseline, output));
    }

    @Override
    public void encodeBlock(int blockIndex) {
        block.reset();
        try (CsvWriter writer = CsvOutput.openWriter(block)) {
            if (blockIndex == 0) {
                writer.writeRecord(COLUMNS);
            }
            int start = blockIndex * ACCOUNTS_PER_BLOCK;
            for (int index = start; index < Math.min(accounts.size(), start + ACCOUNTS_PER_BLOCK); index++) {
                writer.writeRecord(formatFields(accounts.get(index)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void writeBlock() throws IOException {
        block.writeTo(output);
    }

    private String[] formatFields(AccountRisk risk) {
        Account account = risk.account();
        RiskFigures figures = risk.figures();
        String[] fields = new String[COLUMNS.size()];
        Arrays.fill(fields, "");
        fields[0] = Integer.toString(account.id());
        fields[1] = CsvOutput.escapeFormula(account.name());
        fields[2] = CsvOutput.escapeFormula(account.desk());
        if (figures != null) {
            fields[3] = formatAmount(figures.amounts().profit());
            fields[4] = formatAmount(baseline.computeAccountProfit(account, figures));
            fields[5] = formatAmount(figures.amounts().grossExposure());
            fields[6] = formatAmount(figures.amounts().netExposure());
            fields[7] = NumberOutput.toString(figures.valueAtRisk(), true);
            fields[8] = NumberOutput.toString(figures.expectedShortfall(), true);
            for (Contributor instrument : figures.topInstruments()) {
                fields[9] = Integer.toString(instrument.id());
                fields[10] = NumberOutput.toString(instrument.expectedShortfall(), true);
            }
        }
        return fields;
    }

    private static String formatAmount(@Nullable BigDecimal amount) {
        return amount == null ? "" : JsonObject.formatDecimal(amount);
    }
}
