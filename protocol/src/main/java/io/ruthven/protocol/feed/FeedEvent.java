package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.slice.Slices;
import java.util.stream.LongStream;

/**
 * An applied command that concerns every subscriber, such as a cut or a change of the slice map. It lies at the
 * watermark of its page.
 *
 * @param bucketDigests the voters' row digest of each bucket if the command is a marker, and otherwise empty
 */
public record FeedEvent(Command command, long[] bucketDigests) {
    public boolean isMarker() {
        return bucketDigests.length > 0;
    }

    void encode(ByteWriter writer) {
        command.encode(writer);
        writer.writeBoolean(isMarker());
        for (long digest : bucketDigests) {
            writer.writeLong(digest);
        }
    }

    static FeedEvent decode(ByteReader reader) {
        Command command = Command.decode(reader);
        int digestCount = reader.readBoolean() ? Slices.BUCKET_COUNT : 0;
        return new FeedEvent(
                command,
                LongStream.generate(reader::readLong).limit(digestCount).toArray());
    }
}
