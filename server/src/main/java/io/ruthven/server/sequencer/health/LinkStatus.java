package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What a voter has measured about one connected peer.
 *
 * @param roundTripMs the delay of statuses in both directions together, less {@link #computeDistanceCorrectionMs}; it grows while either direction is silent
 * @param isDialFailing whether the peer's port refuses or ignores new connections
 * @param echoNs the peer's latest {@link PeerStatus#monotonicNs}, plus the time that it waited for this status
 */
public record LinkStatus(int peerId, long roundTripMs, boolean isDialFailing, long echoNs) {
    /** A round trip of up to this length is due to distance. A longer one has waited in a queue. */
    static final long MAX_PROMPT_ROUND_TRIP_MS = 150;

    private static final long UNCORRECTED_DISTANCE_MS = 100;

    /** No route on Earth is longer. */
    private static final long MAX_DISTANCE_MS = 400;

    /** Returns what to subtract from a round trip, so that a distant link is prompt while it stays near {@code minRoundTripMs}. */
    public static long computeDistanceCorrectionMs(long minRoundTripMs) {
        return minRoundTripMs > MAX_DISTANCE_MS ? 0 : Math.max(0, minRoundTripMs - UNCORRECTED_DISTANCE_MS);
    }

    /** Returns by how much a link with {@code roundTripMs} may delay the news of a commit. */
    public static long computeLagMs(long roundTripMs) {
        return roundTripMs > MAX_PROMPT_ROUND_TRIP_MS ? roundTripMs : 0;
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(peerId)
                .writeVarLong(roundTripMs)
                .writeBoolean(isDialFailing)
                .writeLong(echoNs);
    }

    static LinkStatus decode(ByteReader reader) {
        return new LinkStatus(
                reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong(), reader.readBoolean(), reader.readLong());
    }
}
