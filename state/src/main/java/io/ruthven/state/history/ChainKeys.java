package io.ruthven.state.history;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillId;

/** The keys of history records. A booking's is its identity. Chain state adds a revision, so the two never collide. */
public final class ChainKeys {
    /** Selects a booking's own record instead of a revision of its chain. */
    public static final int BOOKING_REVISION = -1;

    /** Of an attached amendment's identity: where it lies in its chain. */
    public static final int LINK_REVISION = 0;

    /** Of a fill's identity: the state that its first amendment records. */
    public static final int FIRST_REVISION = 1;

    private ChainKeys() {}

    public static ByteWriter writeKey(ByteWriter writer, FillId id, int revision) {
        id.encode(writer);
        return revision == BOOKING_REVISION ? writer : writer.writeVarLong(revision);
    }
}
