package io.ruthven.consensus;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one voter for operators.
 *
 * @param serving whether it answers clients, which an ACTIVE voter does once it has replayed its log
 * @param damaged whether a restart could find the damaged flag set
 * @param term 0 if and only if this voter's disk has no record of any election
 * @param leaderId {@link RaftNode#NO_NODE} if no leader is known
 * @param waitingFor why the voter cannot serve; empty if it serves and knows a leader
 */
public record RaftStatus(
        int nodeId,
        UUID incarnation,
        @Nullable UUID clusterId,
        RaftRole role,
        VoterState voterState,
        boolean serving,
        boolean damaged,
        long term,
        int leaderId,
        long lastIndex,
        long durableIndex,
        long commitIndex,
        long appliedIndex,
        String waitingFor) {}
