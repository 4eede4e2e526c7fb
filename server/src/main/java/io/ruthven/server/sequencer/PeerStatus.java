package io.ruthven.server.sequencer;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/**
 * What a voter periodically tells its peers. A receiver ignores trailing bytes, so new fields go last.
 *
 * @param supportedVersion the highest state machine version that this incarnation accepts
 * @param epochMicros the sender's clock
 * @param hasAllFiles whether every retained file is intact on the sender's disk or in the archive
 * @param silenceLimitNs see {@link io.ruthven.consensus.RaftNode#getSilenceLimitNs}
 */
record PeerStatus(
        UUID incarnation,
        ResourcePressure pressure,
        boolean isServing,
        int supportedVersion,
        long epochMicros,
        VoterHealth health,
        boolean hasAllFiles,
        long silenceLimitNs) {
    void encode(ByteWriter writer) {
        writer.writeUuid(incarnation).writeEnum(pressure).writeBoolean(isServing);
        writer.writeVarLong(supportedVersion).writeLong(epochMicros);
        health.encode(writer);
        writer.writeBoolean(hasAllFiles).writeVarLong(silenceLimitNs);
    }

    /** Release 0.1.0 sends no clock, so it counts as agreeing with the receiver's {@code ownEpochMicros}. */
    static PeerStatus decode(ByteReader reader, long ownEpochMicros) {
        UUID incarnation = reader.readUuid();
        ResourcePressure pressure = reader.readEnum(ResourcePressure.values());
        boolean isServing = reader.readBoolean();
        return new PeerStatus(
                incarnation,
                pressure,
                isServing,
                reader.hasRemaining() ? reader.readVarInt(Integer.MAX_VALUE) : 1,
                reader.hasRemaining() ? reader.readLong() : ownEpochMicros,
                reader.hasRemaining() ? VoterHealth.decode(reader) : VoterHealth.ofVersion1(isServing),
                reader.hasRemaining() ? reader.readBoolean() : isServing,
                reader.hasRemaining() ? reader.readVarLong() : Long.MAX_VALUE);
    }
}
