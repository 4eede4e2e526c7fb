package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;

/**
 * An applied command that concerns every subscriber, such as a cut or a change of the slice map. It lies at the
 * watermark of its page.
 *
 * @param bucketDigests the voters' row digest of each bucket if the command is a marker, and otherwise empty
 */
public record FeedEvent(Command command, long[] bucketDigests) {
    /** Returns whether an applied command of this type is an event. */
    public static boolean isEventType(CommandType type) {
        return switch (type) {
            case MARK_LOOKUP,
                    START_SHARDING,
                    DROP_LOCAL_ROWS,
                    ABANDON_MIGRATION,
                    REGISTER_SHARD,
                    ASSIGN_COPY,
                    REMOVE_COPY,
                    RETRACT_HELD,
                    JOIN_COPIES,
                    DESCRIBE_CUT -> true;
            default -> isMarkerType(type);
        };
    }

    /** Returns whether the record of an applied command of this type ends with the digests. */
    public static boolean isMarkerType(CommandType type) {
        return type == CommandType.CHECKPOINT_SLICES
                || type == CommandType.MARK_READ
                || type == CommandType.WATCH_ROWS
                || type == CommandType.CREATE_CUT
                || type == CommandType.PIN_END_OF_DAY;
    }

    public static long[] readDigests(ByteReader reader, boolean isMarker) {
        long[] digests = new long[isMarker ? Slices.BUCKET_COUNT : 0];
        Arrays.setAll(digests, bucket -> reader.readLong());
        return digests;
    }

    public boolean isMarker() {
        return bucketDigests.length > 0;
    }

    /** Returns whether every copy of a sharded cluster writes a file at this event. */
    public boolean isSliceCheckpoint() {
        return command instanceof CheckpointSlices || command instanceof PinEndOfDay;
    }

    void encode(ByteWriter writer) {
        command.encode(writer);
        writer.writeBoolean(isMarker());
        for (long digest : bucketDigests) {
            writer.writeLong(digest);
        }
    }

    static FeedEvent decode(ByteReader reader) {
        return new FeedEvent(Command.decode(reader), readDigests(reader, reader.readBoolean()));
    }
}
