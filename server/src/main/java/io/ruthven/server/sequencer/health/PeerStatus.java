package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a voter periodically tells its peers. A receiver ignores trailing bytes, so new fields go last.
 *
 * @param supportedVersion the highest state machine version that this incarnation accepts
 * @param epochMicros the sender's clock, or {@link ClusterClock#NO_CLOCK} from release 0.1.0
 * @param hasAllFiles whether every retained file is intact on the sender's disk or in the archive
 * @param silenceLimitNs see {@link io.ruthven.consensus.RaftNode#getSilenceLimitNs}
 * @param links one for each connected peer; null from releases 0.1.0 and 0.2.0
 * @param distancesMs by voter ID, the shortest recent round trip, also to a voter that has gone silent; empty from release 0.3.0
 */
public record PeerStatus(
        UUID incarnation,
        ResourcePressure pressure,
        boolean isServing,
        int supportedVersion,
        long epochMicros,
        VoterHealth health,
        boolean hasAllFiles,
        long silenceLimitNs,
        StallDetector.Stall stall,
        long monotonicNs,
        @Nullable List<LinkStatus> links,
        Map<Integer, Long> distancesMs) {
    public Optional<LinkStatus> findLink(int peerId) {
        return links == null
                ? Optional.empty()
                : links.stream().filter(link -> link.peerId() == peerId).findFirst();
    }

    public void encode(ByteWriter writer) {
        writer.writeUuid(incarnation).writeEnum(pressure).writeBoolean(isServing);
        writer.writeVarLong(supportedVersion).writeLong(epochMicros);
        health.encode(writer);
        writer.writeBoolean(hasAllFiles).writeVarLong(silenceLimitNs);
        writer.writeEnum(stall).writeLong(monotonicNs).writeList(Objects.requireNonNull(links), LinkStatus::encode);
        writer.writeList(
                List.copyOf(distancesMs.entrySet()),
                (entry, output) -> output.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    }

    public static PeerStatus decode(ByteReader reader) {
        UUID incarnation = reader.readUuid();
        ResourcePressure pressure = reader.readEnum(ResourcePressure.values());
        boolean isServing = reader.readBoolean();
        return new PeerStatus(
                incarnation,
                pressure,
                isServing,
                reader.hasRemaining() ? reader.readVarInt(Integer.MAX_VALUE) : 1,
                reader.hasRemaining() ? reader.readLong() : ClusterClock.NO_CLOCK,
                reader.hasRemaining() ? VoterHealth.decode(reader) : VoterHealth.ofVersion1(isServing),
                reader.hasRemaining() ? reader.readBoolean() : isServing,
                reader.hasRemaining() ? reader.readVarLong() : Long.MAX_VALUE,
                reader.hasRemaining() ? reader.readEnum(StallDetector.Stall.values()) : StallDetector.Stall.NONE,
                reader.hasRemaining() ? reader.readLong() : 0,
                reader.hasRemaining() ? reader.readList(LinkStatus::decode) : null,
                reader.hasRemaining() ? decodeDistances(reader) : Map.of());
    }

    private static Map<Integer, Long> decodeDistances(ByteReader reader) {
        return reader.readList(input -> Map.entry(input.readVarInt(Integer.MAX_VALUE), input.readVarLong())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    }
}
