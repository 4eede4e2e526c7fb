package io.ruthven.monitor.book;

import io.ruthven.protocol.command.Account;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Each account's profit at the last end of day, by account index. Immutable. */
public final class AccountBaselines {
    public static final AccountBaselines UNKNOWN = new AccountBaselines(null);

    private final @Nullable BigDecimal @Nullable [] profits;

    private AccountBaselines(@Nullable BigDecimal @Nullable [] profits) {
        this.profits = profits;
    }

    /** {@code profitFinder} is thread-safe, and returns null for an account that lacked a mark or an exchange rate. */
    public static AccountBaselines of(Book book, Function<Account, @Nullable BigDecimal> profitFinder) {
        return new AccountBaselines(book.getAccounts().parallelStream()
                .map(rows -> profitFinder.apply(rows.getAccount()))
                .toArray(BigDecimal[]::new));
    }

    public boolean isKnown() {
        return profits != null;
    }

    /** A sum of baselines, which is unknown while one of them is. */
    public final class Sum {
        private BigDecimal total = BigDecimal.ZERO;
        private int unknownCount;
        private double estimate;
        private boolean isEstimated;

        /** {@code sign} is 1 or -1. An account that was defined later has the baseline 0. */
        public void addAccount(int accountIndex, int sign) {
            if (profits == null || accountIndex >= profits.length) {
                return;
            }
            BigDecimal profit = profits[accountIndex];
            if (profit == null) {
                unknownCount += sign;
            } else {
                total = sign > 0 ? total.add(profit) : total.subtract(profit);
                isEstimated = false;
            }
        }

        public void addSum(Sum other) {
            total = total.add(other.total);
            unknownCount += other.unknownCount;
            isEstimated = false;
        }

        public @Nullable BigDecimal findTotal() {
            return profits == null || unknownCount > 0 ? null : total;
        }

        public double estimateTotal() {
            if (!isEstimated) {
                estimate = total.doubleValue();
                isEstimated = true;
            }
            return estimate;
        }
    }

    public Sum startSum() {
        return new Sum();
    }
}
