package io.ruthven.protocol.wire;

import io.ruthven.protocol.MalformedDataException;

/**
 * Locates a submission in its client's sequence of commands. A resent command keeps its number.
 *
 * @param clientId random, and new for each client instance; 0 for a client that does not number its commands
 * @param first the number of the submission's first command; the client's first has number 0
 * @param oldestPending the number of the client's oldest command without a result; it resends no earlier one
 */
public record ClientSequence(long clientId, long first, long oldestPending) {
    public static final ClientSequence NONE = new ClientSequence(0, 0, 0);

    private static final long MAX_NUMBER = 1L << 62;

    public boolean isPresent() {
        return clientId != 0;
    }

    static void validateFields(long clientId, long first, int pendingCount) {
        if (clientId == 0 || first < pendingCount || first > MAX_NUMBER) {
            throw new MalformedDataException(
                    "invalid sequence: client " + clientId + ", number " + first + ", " + pendingCount + " pending");
        }
    }
}
