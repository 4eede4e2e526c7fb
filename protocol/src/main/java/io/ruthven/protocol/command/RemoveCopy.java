package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Takes {@code slices} from a shard server, if three other copies of each, in two failure domains, hold the stable position. */
public record RemoveCopy(int shardId, List<Integer> slices) implements DurabilityCommand {
    public RemoveCopy {
        slices = new AssignCopy(shardId, slices).slices();
    }

    @Override
    public CommandType getType() {
        return CommandType.REMOVE_COPY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeList(slices, (slice, output) -> output.writeByte(slice));
    }
}
