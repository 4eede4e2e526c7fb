package io.ruthven.state.booking.context;

/**
 * Abandons a command whose rules need a row that is on shard servers. Unlike a {@link RejectionException}, no rule may
 * catch it, and the command leaves nothing that a later one could see. It has no stack trace.
 */
public final class MissingRowException extends RuntimeException {
    static final int ALL_ACCOUNTS = 0;

    private static final long serialVersionUID = 1;

    MissingRowException(int accountId, int instrumentId) {
        super(
                "the row of " + (accountId == ALL_ACCOUNTS ? "each account" : "account " + accountId)
                        + " in instrument " + instrumentId + " is on shard servers",
                null,
                false,
                false);
    }
}
