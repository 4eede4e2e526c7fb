package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Removes a pending amendment whose original will never arrive. */
public record DismissPending(FillId amendmentId, String reason) implements Command {

    public DismissPending {
        Fields.checkReason(reason);
    }

    @Override
    public CommandType getType() {
        return CommandType.DISMISS_PENDING;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        amendmentId.encode(writer);
        writer.writeString(reason);
    }

    static DismissPending decodeBody(ByteReader reader) {
        return new DismissPending(FillId.decode(reader), reader.readString());
    }
}
