package io.ruthven.state.booking.staging;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.staging.PlanFailures.Check;
import io.ruthven.state.catalog.Catalogs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The current changes or failure of every account of a plan, and which of those the log lacks. */
final class PlannedAccounts {
    final PlanTotals totals = new PlanTotals();
    final PlanFailures failures = new PlanFailures();

    private final PlanSubject subject;
    private final PlanTerms terms;
    private final Catalogs catalogs;
    private final AccountRule rule;
    private final PlanRows rows;
    private final ChangeStore store = new ChangeStore();
    private final Map<Integer, List<Long>> unloggedLargeKeys = new HashMap<>();
    private AccountIds unloggedIds = new AccountIds();

    /** The accounts of the current run, of which the first {@link #loggedCount} are in parts. */
    private int[] runIds = {};

    private int loggedCount;
    private int partCount;

    PlannedAccounts(PlanSubject subject, PlanTerms terms, Catalogs catalogs, AccountRule rule, PlanRows rows) {
        this.subject = subject;
        this.terms = terms;
        this.catalogs = catalogs;
        this.rule = rule;
        this.rows = rows;
    }

    /** Plans the accounts whose rows have changed. Requires that no part remains. */
    void planChangedAccounts() {
        Arrays.stream(rows.takeChangedAccountIds()).forEach(this::planAccount);
        // The changes of a plan that would be rejected need not be logged, unless its failures end.
        if (failures.findFirstResult() == null) {
            runIds = unloggedIds.toSortedArray();
            loggedCount = 0;
            unloggedIds = new AccountIds();
        }
    }

    boolean hasPart() {
        return loggedCount < runIds.length;
    }

    /** Returns the next part, which ends with the first account beyond {@code byteCount}. */
    StageChanges takePart(int byteCount) {
        boolean startsRun = loggedCount == 0;
        ByteWriter accounts = new ByteWriter();
        List<Long> largeKeys = new ArrayList<>();
        do {
            int accountId = runIds[loggedCount++];
            store.writeAccount(accountId, accounts);
            if (!unloggedLargeKeys.isEmpty()) {
                largeKeys.addAll(Objects.requireNonNullElse(unloggedLargeKeys.remove(accountId), List.of()));
            }
        } while (loggedCount < runIds.length && accounts.getLength() < byteCount);
        return new StageChanges(partCount++, startsRun, accounts.toByteArray(), largeKeys);
    }

    int getPartCount() {
        return partCount;
    }

    private void planAccount(int accountId) {
        failures.removeFailure(accountId);
        AccountPlan account = computeChanges(accountId);
        if (store.hasAccount(accountId)) {
            AccountPlan previous = new AccountPlan(subject, terms);
            store.listChanges(accountId).forEach(previous::addStagedChange);
            totals.subtractAccount(previous);
            unloggedLargeKeys.remove(accountId);
        } else if (account.getChanges().isEmpty()) {
            return;
        }
        totals.addAccount(account);
        store.replaceChanges(accountId, account.getChanges());
        unloggedIds.addId(accountId);
        List<Long> largeKeys = catalogs.findShards() == null ? List.of() : account.listLargeKeys(rows);
        if (!largeKeys.isEmpty()) {
            unloggedLargeKeys.put(accountId, largeKeys);
        }
    }

    /** An account that fails a check has no changes. */
    private AccountPlan computeChanges(int accountId) {
        AccountPlan account = new AccountPlan(subject, terms);
        Check check = null;
        try {
            rule.planAccount(accountId, rows, account);
            check = Check.DELIVERY;
            account.convertDeliveries(rows, catalogs.getReference().getActions());
            for (Check next : PlanFailures.ROW_CHECKS) {
                check = next;
                account.checkRows(check, rows);
            }
            return account;
        } catch (RejectionException e) {
            failures.addFailure(
                    accountId, check != null ? check : rule.classifyRejection(e.getResult()), e.getResult());
            return new AccountPlan(subject, terms);
        }
    }
}
