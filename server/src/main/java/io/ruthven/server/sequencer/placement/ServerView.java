package io.ruthven.server.sequencer.placement;

import io.ruthven.protocol.slice.ServedCopies;

/**
 * What the leader knows of one shard server.
 *
 * @param site from the leader's configuration
 * @param isLeaving whether it is drained, or has been silent for the timeout
 * @param acceptsCopies whether it is registered, answers, and lacks no resource
 * @param served {@link ServedCopies#NONE} unless it answers
 */
record ServerView(
        int id, String site, String failureDomain, boolean isLeaving, boolean acceptsCopies, ServedCopies served) {}
