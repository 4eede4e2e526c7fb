package io.ruthven.server.learner;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * A committed entry at or above every entry that was committed before the request. The source has applied it.
 *
 * @param pathIds the replicas through which entries reach the source, from a voter to the source itself
 */
record ReadIndex(long index, long term, List<Integer> pathIds) {
    byte[] toBytes() {
        return new ByteWriter()
                .writeVarLong(index)
                .writeVarLong(term)
                .writeList(pathIds, (id, writer) -> writer.writeByte(id))
                .toByteArray();
    }

    static ReadIndex decode(ByteReader reader) {
        return new ReadIndex(reader.readVarLong(), reader.readVarLong(), reader.readList(ByteReader::readUnsignedByte));
    }
}
