package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/**
 * Starts a cluster, renames it after a restore, or activates a state machine version. Only the first {@code hashSeed}
 * takes effect, and the version never decreases.
 *
 * @param requiredReportCount the equal reports that confirm a checksum from here on; 0 leaves that to each replica's
 *     configuration, as every version before {@link Feature#VOTER_CHANGES} does
 */
public record Genesis(UUID clusterId, long hashSeed, int stateMachineVersion, int requiredReportCount)
        implements Command {
    private static final int MAX_REPORT_COUNT = 2;

    public Genesis {
        Fields.checkRange("state_machine_version", stateMachineVersion, 0, Integer.MAX_VALUE);
        Fields.checkRange(
                "required_report_count",
                requiredReportCount,
                0,
                Feature.VOTER_CHANGES.isActiveIn(stateMachineVersion) ? MAX_REPORT_COUNT : 0);
    }

    /** Leaves the number of reports to the configuration. */
    public Genesis(UUID clusterId, long hashSeed, int stateMachineVersion) {
        this(clusterId, hashSeed, stateMachineVersion, 0);
    }

    /** Returns a copy for a cluster of {@code voterCount} voters. A change of the voters never leads to or from one. */
    public Genesis withVoterCount(int voterCount) {
        return Feature.VOTER_CHANGES.isActiveIn(stateMachineVersion)
                ? new Genesis(clusterId, hashSeed, stateMachineVersion, Math.min(MAX_REPORT_COUNT, voterCount))
                : this;
    }

    @Override
    public CommandType getType() {
        return CommandType.GENESIS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeUuid(clusterId);
        writer.writeLong(hashSeed);
        writer.writeVarLong(stateMachineVersion);
        if (Feature.VOTER_CHANGES.isActiveIn(stateMachineVersion)) {
            writer.writeByte(requiredReportCount);
        }
    }

    static Genesis decodeBody(ByteReader reader) {
        UUID clusterId = reader.readUuid();
        long hashSeed = reader.readLong();
        int version = reader.readVarInt(Integer.MAX_VALUE);
        return new Genesis(
                clusterId,
                hashSeed,
                version,
                Feature.VOTER_CHANGES.isActiveIn(version) ? reader.readUnsignedByte() : 0);
    }
}
