package io.ruthven.server.sequencer.health;

import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ClusterHealth.Condition;

/**
 * What a voter has measured about itself.
 *
 * @param slowness HEALTHY, LAGGING or one of the SLOW conditions
 * @param lagMs for how long it has known of a committed entry that it has not yet stored and applied
 * @param hasHeadroom whether its disk and CPU are far from slow
 * @param isUnansweredLeader whether it leads and hears no majority
 */
public record VoterHealth(
        VoterState state, Condition slowness, long lagMs, boolean hasHeadroom, boolean isUnansweredLeader) {
    /** Release 0.1.0 reports only whether it serves. */
    static VoterHealth ofVersion1(boolean isServing) {
        return new VoterHealth(
                isServing ? VoterState.ACTIVE : VoterState.RECOVERING, Condition.HEALTHY, 0, false, false);
    }

    void encode(ByteWriter writer) {
        writer.writeEnum(state).writeEnum(slowness).writeVarLong(lagMs);
        writer.writeBoolean(hasHeadroom).writeBoolean(isUnansweredLeader);
    }

    static VoterHealth decode(ByteReader reader) {
        return new VoterHealth(
                reader.readEnum(VoterState.values()),
                reader.readEnum(Condition.values()),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
