package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/**
 * A checkpoint of the voters at which every copy of every slice also writes a file.
 *
 * @param isRetained whether the files outlive later checkpoints. Nothing makes a checkpoint retained afterwards
 */
public record CheckpointSlices(boolean isRetained) implements DurabilityCommand {
    @Override
    public CommandType getType() {
        return CommandType.CHECKPOINT_SLICES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeBoolean(isRetained);
    }
}
