package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.book.AccountTable;
import io.ruthven.risk.book.ListView;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.valuation.RowSums;
import io.ruthven.risk.valuation.RowSumsArray;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The figures of each account of a table, in columns. One thread writes an account; the default is that of no rows. */
final class AccountResults {
    final AccountTable accounts;

    /** NaN for an account that lacks an input. */
    final double[] valuesAtRisk;

    final double[] shortfalls;

    private final ScenarioMatrix matrix;
    private final RowSumsArray amounts;
    private final int[] topInstruments;
    private final double[] topShortfalls;

    // Empty unless the rows are retained.
    private final @Nullable AccountRows[] blocks;
    private final int[] indexesInBlock;

    AccountResults(AccountTable accounts, ScenarioMatrix matrix, boolean retainsRows) {
        this.accounts = accounts;
        this.matrix = matrix;
        int count = accounts.getCount();
        valuesAtRisk = new double[count];
        shortfalls = new double[count];
        amounts = new RowSumsArray(matrix.unitValues, count);
        topInstruments = new int[count];
        topShortfalls = new double[count];
        blocks = new AccountRows[retainsRows ? count : 0];
        indexesInBlock = new int[blocks.length];
    }

    void setAmounts(int account, RowSums sums) {
        amounts.setSums(account, sums);
    }

    void setIncomplete(int account) {
        valuesAtRisk[account] = Double.NaN;
    }

    /** Records the figures of the a-th account of {@code rows}. */
    void setLosses(AccountRows rows, int a, double[] profits, LossTail tail, LowestValues topInstrument) {
        int account = rows.accountIndexes[a];
        valuesAtRisk[account] = tail.getValueAtRisk();
        shortfalls[account] = tail.computeShortfall(profits);
        if (topInstrument.getCount() > 0) {
            topInstruments[account] = topInstrument.getIndex(0);
            topShortfalls[account] = -topInstrument.getValue(0);
        }
        if (blocks.length > 0) {
            blocks[account] = rows;
            indexesInBlock[account] = a;
        }
    }

    List<AccountRisk> listRisks(int[] accountIndexes) {
        return new ListView<>(accountIndexes.length, offset -> new AccountRisk(this, accountIndexes[offset]));
    }

    Account getAccount(int account) {
        return accounts.getAccount(account);
    }

    @Nullable
    RiskFigures findFigures(int account) {
        if (Double.isNaN(valuesAtRisk[account])) {
            return null;
        }
        List<Contributor> top = List.of();
        if (topShortfalls[account] > 0) {
            Instrument instrument = matrix.instruments.getInstrument(topInstruments[account]);
            top = List.of(new Contributor(instrument.id(), instrument.symbol(), topShortfalls[account]));
        }
        return new RiskFigures(
                Amounts.ofSums(amounts.getSums(account)),
                valuesAtRisk[account],
                shortfalls[account],
                () -> computeProfits(account),
                top,
                List.of());
    }

    private double[] computeProfits(int account) {
        if (blocks.length == 0) {
            throw new IllegalStateException("the report did not retain the rows of its accounts");
        }
        RowEvaluator evaluator = new RowEvaluator(matrix);
        double[] profits = new double[matrix.scenarioCount];
        visitRows(account, (rows, start, end) -> {
            evaluator.loadRows(rows, start, end);
            evaluator.computeProfits(start, end, profits);
        });
        return profits;
    }

    @FunctionalInterface
    interface RangeVisitor {
        void visitRange(AccountRows rows, int start, int end);
    }

    /** Requires retained rows. It skips an account without rows, or without figures. */
    void visitRows(int account, RangeVisitor visitor) {
        AccountRows rows = blocks[account];
        if (rows != null) {
            int a = indexesInBlock[account];
            visitor.visitRange(rows, rows.firstRows[a], rows.firstRows[a + 1]);
        }
    }
}
