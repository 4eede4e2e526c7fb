package io.ruthven.client.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.PutAccounts;

/** Defines or redefines any number of accounts, fastest in ascending order of ID. Safe to repeat. Needs state machine version 4. */
public final class AccountLoader {
    private final BatchWindow window;
    private final PutAccounts.Builder builder = new PutAccounts.Builder();

    public AccountLoader(RuthvenClient client) {
        window = new BatchWindow(client);
    }

    public void addAccount(Account account) {
        while (!builder.tryAddAccount(account)) {
            submitBatch();
        }
    }

    /** Sends the remaining accounts, and waits for all results. */
    public LoadTotals finish() {
        if (builder.getAccountCount() > 0) {
            submitBatch();
        }
        return window.awaitTotals();
    }

    private void submitBatch() {
        PutAccounts batch = builder.takeCommand();
        window.submitBatch(
                batch,
                batch.getAccountCount(),
                () -> "the accounts from ID " + batch.listAccounts().get(0).id());
    }
}
