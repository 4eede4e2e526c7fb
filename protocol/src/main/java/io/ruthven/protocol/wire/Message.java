package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteWriter;

/** The contents of one frame. {@link Frame} assigns the type bytes. */
public sealed interface Message permits Request, Response {
    default void encodeFields(ByteWriter writer) {}

    /** Returns the closest message that a peer of an older {@code protocolVersion} can decode. */
    default Message downgradeTo(int protocolVersion) {
        return this;
    }
}
