package io.ruthven.server.sequencer.health;

import io.ruthven.runtime.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The time that a leader gives its entries, which a minority of wrong clocks cannot move. It never waits: while no
 * majority agrees, the last agreed time advances with the monotonic clock. See journal/design/log-time.md.
 */
public final class ClusterClock {
    /** Clocks that differ by at most this much agree. It includes the delay of a sample. */
    private static final long TOLERANCE_MICROS = 500_000;

    private static final long MAX_SAMPLE_AGE_MICROS = 1_000_000;

    /** The sample of a peer of release 0.1.0, which sends no clock. */
    static final long NO_CLOCK = Long.MIN_VALUE;

    private static final class PeerClock {
        final int peerId;
        boolean hasSample;
        long epochMicros;
        long arrivalMicros;

        PeerClock(int peerId) {
            this.peerId = peerId;
        }

        boolean isCurrent(long monotonicMicros) {
            return isConnected(monotonicMicros) && epochMicros != NO_CLOCK;
        }

        boolean isConnected(long monotonicMicros) {
            return hasSample && monotonicMicros - arrivalMicros <= MAX_SAMPLE_AGE_MICROS;
        }

        /** A delayed sample only lowers the estimate. */
        long estimateEpochMicros(long monotonicMicros) {
            return epochMicros + monotonicMicros - arrivalMicros;
        }
    }

    private final Clock clock;
    private final long startOffsetMicros;
    private PeerClock[] peers = {};
    private int majority;
    private long[] readings = {};
    private long offsetMicros;
    private long skewMicros;

    public ClusterClock(Clock clock, List<Integer> peerIds, int majority) {
        this.clock = clock;
        setPeers(peerIds, majority);
        this.offsetMicros = -getMonotonicMicros();
        this.startOffsetMicros = clock.getEpochMicros() + offsetMicros;
    }

    /** Keeps the samples of the peers that remain. */
    public void setPeers(List<Integer> peerIds, int newMajority) {
        PeerClock[] previous = peers;
        peers = peerIds.stream()
                .map(id -> Arrays.stream(previous)
                        .filter(peer -> peer.peerId == id)
                        .findFirst()
                        .orElseGet(() -> new PeerClock(id)))
                .toArray(PeerClock[]::new);
        majority = newMajority;
        readings = new long[peers.length + 1];
    }

    public void addSample(int peerId, long epochMicros) {
        for (PeerClock peer : peers) {
            if (peer.peerId == peerId) {
                peer.hasSample = true;
                peer.epochMicros = epochMicros;
                peer.arrivalMicros = getMonotonicMicros();
            }
        }
    }

    /** Returns the agreed time. Every voter calls this periodically, so that a new leader has a time to continue from. */
    public long advanceTime() {
        long monotonicMicros = getMonotonicMicros();
        long ownMicros = clock.getEpochMicros();
        int count = sortReadings(ownMicros, monotonicMicros);
        int agreeingCount = 0;
        for (int index = 0; index < count; index++) {
            agreeingCount += Math.abs(readings[index] - ownMicros) <= TOLERANCE_MICROS ? 1 : 0;
        }
        long timeMicros = ownMicros;
        if (agreeingCount < majority) {
            // The highest clock limits the effect of a monotonic clock that has jumped.
            long continuedMicros = Math.min(monotonicMicros + offsetMicros, readings[count - 1]);
            timeMicros = count < majority ? continuedMicros : Math.max(continuedMicros, readings[count - majority]);
        }
        offsetMicros = timeMicros - monotonicMicros;
        skewMicros = ownMicros - (readings[(count - 1) / 2] + readings[count / 2]) / 2;
        if (needsPeersWithoutClock(monotonicMicros)) {
            // Nobody can confirm this time, so it is the lowest reading, ignores steps, and is not continued later.
            return Math.max(timeMicros, Math.min(readings[0], monotonicMicros + startOffsetMicros));
        }
        return timeMicros;
    }

    /** Returns how far this replica's clock was ahead of the voters' median at the latest {@link #advanceTime}. */
    public long getSkewMicros() {
        return skewMicros;
    }

    /** Names the peers whose clocks disagree with this replica's, or returns an empty string. */
    public String describeDisagreement() {
        long monotonicMicros = getMonotonicMicros();
        long ownMicros = clock.getEpochMicros();
        return Arrays.stream(peers)
                .filter(peer -> peer.isCurrent(monotonicMicros))
                .map(peer -> describeDifference(peer.peerId, peer.estimateEpochMicros(monotonicMicros) - ownMicros))
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private static String describeDifference(int peerId, long differenceMicros) {
        if (Math.abs(differenceMicros) <= TOLERANCE_MICROS) {
            return "";
        }
        return "the clock of replica " + peerId + " is " + Math.round((double) Math.abs(differenceMicros) / 1e6) + " s "
                + (differenceMicros > 0 ? "ahead of" : "behind") + " this one";
    }

    private boolean needsPeersWithoutClock(long monotonicMicros) {
        int connectedCount = 1;
        int clockCount = 1;
        for (PeerClock peer : peers) {
            connectedCount += peer.isConnected(monotonicMicros) ? 1 : 0;
            clockCount += peer.isCurrent(monotonicMicros) ? 1 : 0;
        }
        return clockCount < majority && connectedCount >= majority;
    }

    private int sortReadings(long ownMicros, long monotonicMicros) {
        int count = 0;
        readings[count++] = ownMicros;
        for (PeerClock peer : peers) {
            if (peer.isCurrent(monotonicMicros)) {
                readings[count++] = peer.estimateEpochMicros(monotonicMicros);
            }
        }
        Arrays.sort(readings, 0, count);
        return count;
    }

    private long getMonotonicMicros() {
        return clock.getMonotonicNs() / 1000;
    }
}
