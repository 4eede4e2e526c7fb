package io.ruthven.client.changes;

import io.ruthven.client.HistoryToken;
import org.jspecify.annotations.Nullable;

/**
 * Selects the changes of a stream.
 *
 * @param afterPosition exclusive; 0 is the start of the log
 * @param lastPosition inclusive, or {@link #UNBOUNDED}
 * @param accountId 0 for any
 * @param instrumentId 0 for any
 * @param historyToken the history that the cluster must contain, or null for any
 * @param includesReference whether events have {@link ChangeEvent#referenceCommands}
 */
public record ChangeSubscription(
        long afterPosition,
        long lastPosition,
        int accountId,
        int instrumentId,
        @Nullable HistoryToken historyToken,
        boolean includesReference) {
    /** The last position of a stream that never ends. */
    public static final long UNBOUNDED = Long.MAX_VALUE;

    public ChangeSubscription {
        if (afterPosition < 0 || lastPosition < afterPosition) {
            throw new IllegalArgumentException(
                    "afterPosition " + afterPosition + " must be from 0 to lastPosition " + lastPosition);
        }
        if (accountId < 0 || instrumentId < 0) {
            throw new IllegalArgumentException(
                    "accountId " + accountId + " and instrumentId " + instrumentId + " must not be negative");
        }
    }

    public ChangeSubscription(
            long afterPosition,
            long lastPosition,
            int accountId,
            int instrumentId,
            @Nullable HistoryToken historyToken) {
        this(afterPosition, lastPosition, accountId, instrumentId, historyToken, false);
    }

    /** Selects every change after {@code position}. */
    public static ChangeSubscription after(long position) {
        return new ChangeSubscription(position, UNBOUNDED, 0, 0, null);
    }

    /** Ends the stream at {@code position}, which the log need not have reached yet. */
    public ChangeSubscription until(long position) {
        return new ChangeSubscription(
                afterPosition, position, accountId, instrumentId, historyToken, includesReference);
    }

    /** Selects only the changes of matching rows. An ID of 0 matches any. */
    public ChangeSubscription withRows(int rowAccountId, int rowInstrumentId) {
        return new ChangeSubscription(
                afterPosition, lastPosition, rowAccountId, rowInstrumentId, historyToken, includesReference);
    }

    /** Makes the stream fail if a restore has replaced the history of {@code token}, which was stored with the position. */
    public ChangeSubscription withHistory(@Nullable HistoryToken token) {
        return new ChangeSubscription(afterPosition, lastPosition, accountId, instrumentId, token, includesReference);
    }

    /** Adds all changes of reference data and marks, whichever rows are selected. Needs replicas of release 0.4.0. */
    public ChangeSubscription withReference() {
        return new ChangeSubscription(afterPosition, lastPosition, accountId, instrumentId, historyToken, true);
    }
}
