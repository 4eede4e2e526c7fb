package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AttributeOwner;

/** An entry of {@link PieceSection#ATTRIBUTE_NAMES}: the name to which the attributes of one kind refer by {@code index}. */
public record AttributeName(AttributeOwner kind, int index, String name) {
    public void encode(ByteWriter writer) {
        writer.writeEnum(kind).writeByte(index).writeString(name);
    }

    public static AttributeName decode(ByteReader reader) {
        return new AttributeName(
                reader.readEnum(AttributeOwner.values()), reader.readUnsignedByte(), reader.readString());
    }
}
