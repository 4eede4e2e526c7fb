package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the subscribed slices above {@code afterPosition}, up to and including {@code position}.
 *
 * @param term the term of the entry that holds {@code position}
 * @param isComplete false if further pages with the same positions hold more changes of this range
 * @param sections one for each slice that has changes, in ascending order
 * @param event the command at {@code position}, which follows the changes
 */
public record FeedPage(
        long afterPosition,
        long position,
        long term,
        boolean isComplete,
        List<Section> sections,
        @Nullable FeedEvent event) {
    /** The encoded changes of one slice: a range of an array, which is never copied. */
    public record Section(int slice, byte[] array, int offset, int length) {
        public void decodeChanges(ChangeSink sink) {
            ChangeCodec.decodeChanges(new ByteReader(array, offset, length), sink);
        }

        private void encode(ByteWriter writer) {
            writer.writeVarLong(slice).writeVarLong(length).writeRaw(array, offset, length);
        }

        private static Section decode(ByteReader reader) {
            int slice = reader.readVarInt(Slices.BUCKET_COUNT - 1);
            int length = reader.readVarInt(reader.getRemaining());
            return new Section(slice, reader.getArray(), reader.skip(length), length);
        }
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(afterPosition)
                .writeVarLong(position)
                .writeVarLong(term)
                .writeBoolean(isComplete);
        writer.writeList(sections, Section::encode).writeBoolean(event != null);
        if (event != null) {
            event.encode(writer);
        }
    }

    /** The sections refer to the array of {@code reader}. */
    public static FeedPage decode(ByteReader reader) {
        return new FeedPage(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readList(Section::decode),
                reader.readBoolean() ? FeedEvent.decode(reader) : null);
    }
}
