package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Reference data of one account. {@code desk} is empty if the account has none. */
public record Account(int id, String name, String desk) {

    public Account {
        Fields.checkId("id", id);
        Fields.checkName("name", name);
        Fields.checkOptionalName("desk", desk);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(id);
        writer.writeString(name);
        writer.writeString(desk);
    }

    public static Account decode(ByteReader reader) {
        return Fields.decodeChecked(
                () -> new Account(reader.readVarInt(Integer.MAX_VALUE), reader.readString(), reader.readString()));
    }
}
