package io.ruthven.consensus;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A message with the sender's identity and state at the time of sending.
 *
 * @param voterSetHash detects a sender that is configured with other voters, until the log holds a list
 * @param resumedJoinId the JOIN of an earlier process by which the sender is ACTIVE, or null
 * @param term the sender's current term, also in a pre-vote
 */
record Envelope(
        UUID clusterId,
        int voterSetHash,
        UUID senderIncarnation,
        UUID recipientIncarnation,
        VoterState senderState,
        @Nullable UUID resumedJoinId,
        long term,
        Message message) {}
