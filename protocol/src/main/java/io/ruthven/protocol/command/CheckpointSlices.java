package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.SliceRetention;

/** A checkpoint of the voters at which every copy of every slice also writes a file. */
public record CheckpointSlices(SliceRetention retention) implements DurabilityCommand {
    public CheckpointSlices {
        if (retention == SliceRetention.END_OF_DAY) {
            throw new InvalidCommandException("retention END_OF_DAY belongs to PinEndOfDay, not to CheckpointSlices");
        }
    }

    public CheckpointSlices(boolean isRetained) {
        this(isRetained ? SliceRetention.HISTORY : SliceRetention.NONE);
    }

    @Override
    public CommandType getType() {
        return CommandType.CHECKPOINT_SLICES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        retention.encode(writer);
    }
}
