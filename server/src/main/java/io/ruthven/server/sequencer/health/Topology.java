package io.ruthven.server.sequencer.health;

import java.util.List;
import java.util.Map;

/**
 * Which voters reach each other, and how fast, according to the links in their statuses.
 *
 * @param statuses by replica ID, of this voter and of the peers that it hears
 */
public record Topology(Map<Integer, PeerStatus> statuses) {
    private static final long MAX_WORKING_ROUND_TRIP_MS = 1000;

    /** Returns whether the two voters exchange messages without waiting in a queue. */
    boolean isPrompt(int id, int otherId) {
        return getRoundTripMs(id, otherId) <= LinkStatus.MAX_PROMPT_ROUND_TRIP_MS;
    }

    boolean isWorking(int id, int otherId) {
        return getRoundTripMs(id, otherId) <= MAX_WORKING_ROUND_TRIP_MS;
    }

    /** Returns whether most of the peers that are connected to the voter cannot open another connection to it. */
    public boolean refusesConnections(int id) {
        List<LinkStatus> links = statuses.values().stream()
                .flatMap(status -> status.findLink(id).stream())
                .toList();
        return links.stream().filter(LinkStatus::isDialFailing).count() > links.size() / 2;
    }

    /** Takes the worse of both ends' reports. Two voters of earlier releases report nothing, and count as connected. */
    private long getRoundTripMs(int id, int otherId) {
        return id == otherId ? 0 : Math.max(getReportedRoundTripMs(id, otherId), getReportedRoundTripMs(otherId, id));
    }

    private long getReportedRoundTripMs(int reporterId, int peerId) {
        PeerStatus status = statuses.get(reporterId);
        return status == null || status.links() == null
                ? 0
                : status.findLink(peerId).map(LinkStatus::roundTripMs).orElse(Long.MAX_VALUE);
    }
}
