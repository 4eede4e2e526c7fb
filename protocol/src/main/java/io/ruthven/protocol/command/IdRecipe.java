package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * How the gateways of a source build the IDs of one trade date.
 *
 * @param text has a meaning only for them
 * @param hasAliases whether one execution can have several IDs, so that its bookings need an {@link AliasCheck}
 */
public record IdRecipe(String text, boolean hasAliases) {
    public static final int MAX_TEXT_BYTES = 256;

    public IdRecipe {
        Fields.checkText("recipe", text, 1, MAX_TEXT_BYTES);
    }

    public void encode(ByteWriter writer) {
        writer.writeString(text).writeBoolean(hasAliases);
    }

    public static IdRecipe decode(ByteReader reader) {
        return Fields.decodeChecked(() -> new IdRecipe(reader.readString(), reader.readBoolean()));
    }
}
