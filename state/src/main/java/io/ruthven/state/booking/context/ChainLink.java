package io.ruthven.state.booking.context;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillId;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.HistoryRecord;
import java.util.function.BiConsumer;

/** Where a fill (depth 0) or an attached amendment lies in its chain. */
public record ChainLink(FillId rootId, int depth) {
    /** The key of an identity and this revision holds its link. */
    public static final int REVISION = ChainKeys.LINK_REVISION;

    public void encode(ByteWriter writer) {
        rootId.encode(writer);
        writer.writeVarLong(depth);
    }

    public static ChainLink decode(ByteReader reader) {
        return new ChainLink(FillId.decode(reader), reader.readVarInt(Integer.MAX_VALUE));
    }

    /** If the chain record {@code record} is a link, passes it to {@code consumer} with its amendment's identity. */
    public static void readLink(HistoryRecord record, BiConsumer<FillId, ChainLink> consumer) {
        ByteReader key = new ByteReader(record.getBuffer(), record.getKeyOffset(), record.getKeyLength());
        FillId id = FillId.decode(key);
        if (key.readVarLong() == REVISION) {
            consumer.accept(id, ChainLink.decode(RecordDecoder.openChainValue(record)));
        }
    }
}
