package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import org.jspecify.annotations.Nullable;

/** A view of one account of a report. */
public final class AccountRisk {
    private final AccountResults results;
    private final int index;

    AccountRisk(AccountResults results, int index) {
        this.results = results;
        this.index = index;
    }

    public Account account() {
        return results.getAccount(index);
    }

    /** Builds the figures on each call. Returns null if the account lacks an input. */
    public @Nullable RiskFigures figures() {
        return results.findFigures(index);
    }

    /** Returns NaN if the account lacks an input. Unlike {@link #figures}, it allocates nothing. */
    public double getValueAtRisk() {
        return results.valuesAtRisk[index];
    }
}
