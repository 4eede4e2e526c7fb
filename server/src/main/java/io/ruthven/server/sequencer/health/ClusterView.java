package io.ruthven.server.sequencer.health;

import java.util.Map;

/**
 * What a leader knows when it decides whether to hand over. A time since an event that has not happened is {@link
 * Long#MAX_VALUE}.
 *
 * @param sites by voter ID; empty while a change of the voters is uncommitted
 * @param preferredSite empty without a preference
 * @param healthyNs by voter ID, for how long it has been healthy without a break
 * @param leadingNs for how long this voter has led
 * @param isBackingOff whether this leader has recently attempted a handover
 * @param sinceSlowLinkNs since another voter's link was too slow for a leader
 * @param sinceSlowLeaderNs since an earlier leader was slow, full or blocked
 */
public record ClusterView(
        HealthAssessment assessment,
        Map<Integer, String> sites,
        String preferredSite,
        Map<Integer, Long> healthyNs,
        long leadingNs,
        boolean isBackingOff,
        long sinceSlowLinkNs,
        long sinceSlowLeaderNs) {}
