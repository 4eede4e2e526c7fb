package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * Consecutive retained cuts. A page with fewer cuts than requested is the last.
 *
 * @param retainedCount the number of retained cuts on all pages
 * @param oldestPosition the state at every position from this one can be rebuilt; 0 unless history was deleted
 */
public record CutPage(List<CutInfo> cuts, long retainedCount, long oldestPosition) {
    public static final int MAX_CUT_COUNT = 1000;

    public byte[] toBytes() {
        return new ByteWriter()
                .writeList(cuts, CutInfo::encode)
                .writeVarLong(retainedCount)
                .writeVarLong(oldestPosition)
                .toByteArray();
    }

    public static CutPage decode(ByteReader reader) {
        return new CutPage(reader.readList(CutInfo::decode), reader.readVarLong(), reader.readVarLong());
    }
}
