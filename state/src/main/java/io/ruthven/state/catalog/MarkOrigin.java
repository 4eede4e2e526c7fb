package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Split;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What tells the units of a mark.
 *
 * @param epochDay the date of its as-of time or else, from version 3 on, the UTC date of its load; otherwise {@link #ABSENT}
 * @param position the log position of its load if it has no as-of time; otherwise {@link #ABSENT}
 * @param rowEpochDay the date that its row states; otherwise {@code epochDay}
 */
record MarkOrigin(long epochDay, long position, long rowEpochDay) {
    private static final long ABSENT = -1;
    private static final int POSITION_TAG = 0;
    private static final int DATE_TAG = 1;
    private static final int DATE_AND_POSITION_TAG = 2;
    private static final int SAME_DATE_AND_POSITION_TAG = 3;

    /** Added to a tag if the row's date follows the other fields. */
    private static final int ROW_DATE_FLAG = 4;

    /** The units of a mark, relative to one split. */
    enum Units {
        OLD,
        NEW,
        UNKNOWN
    }

    MarkOrigin(long epochDay, long position) {
        this(epochDay, position, epochDay);
    }

    static MarkOrigin ofPosition(long position) {
        return new MarkOrigin(ABSENT, position);
    }

    /** Returns the origin of the marks that the current command of {@code log} commits. */
    static MarkOrigin of(@Nullable OffsetDateTime asOf, LogState log) {
        if (asOf != null) {
            return new MarkOrigin(asOf.toLocalDate().toEpochDay(), ABSENT);
        }
        return log.hasFeature(Feature.DATED_MARK_ROWS)
                ? new MarkOrigin(TimeUnit.MICROSECONDS.toDays(log.getTimestampMicros()), log.getPosition())
                : ofPosition(log.getPosition());
    }

    MarkOrigin withRowEpochDay(long day) {
        return new MarkOrigin(epochDay, position, day);
    }

    /**
     * A mark that was loaded without a time on or after the ex-date, while no split of that date was booked yet, may be
     * either the previous close or a price of that day. A vendor may or may not have adjusted a row whose own date is on
     * the other side of the ex-date.
     */
    Units findUnits(BookedAction<Split> split, ActionCatalog actions, int version) {
        if (epochDay == ABSENT) {
            return position >= split.position()
                            || (Feature.DATED_MARK_ROWS.isActiveIn(version)
                                    && followsReversedSplit(split, actions, position))
                    ? Units.NEW
                    : Units.OLD;
        }
        if ((rowEpochDay < split.getEpochDay()) != (epochDay < split.getEpochDay())) {
            return Units.UNKNOWN;
        }
        if (epochDay < split.getEpochDay()) {
            return Units.OLD;
        }
        return position == ABSENT || position > split.position() || followsReversedSplit(split, actions, 0)
                ? Units.NEW
                : Units.UNKNOWN;
    }

    static void encodeList(List<MarkOrigin> origins, ByteWriter writer) {
        writer.writeVarLong(origins.size());
        long previousEpochDay = ABSENT;
        for (MarkOrigin origin : origins) {
            int flag = origin.rowEpochDay == origin.epochDay ? 0 : ROW_DATE_FLAG;
            if (origin.epochDay == ABSENT) {
                writer.writeByte(POSITION_TAG).writeVarLong(origin.position);
            } else if (origin.position == ABSENT) {
                writer.writeByte(DATE_TAG + flag).writeVarLong(origin.epochDay);
            } else if (origin.epochDay == previousEpochDay) {
                writer.writeByte(SAME_DATE_AND_POSITION_TAG + flag).writeVarLong(origin.position);
            } else {
                writer.writeByte(DATE_AND_POSITION_TAG + flag)
                        .writeVarLong(origin.epochDay)
                        .writeVarLong(origin.position);
            }
            if (flag != 0) {
                writer.writeVarLong(origin.rowEpochDay);
            }
            previousEpochDay = origin.epochDay;
        }
    }

    static List<MarkOrigin> decodeList(ByteReader reader) {
        List<MarkOrigin> origins = new ArrayList<>();
        long epochDay = ABSENT;
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            int flaggedTag = reader.readVarInt(SAME_DATE_AND_POSITION_TAG + ROW_DATE_FLAG);
            int tag = flaggedTag % ROW_DATE_FLAG;
            if (tag != SAME_DATE_AND_POSITION_TAG) {
                epochDay = tag == POSITION_TAG ? ABSENT : reader.readVarLong();
            }
            origins.add(new MarkOrigin(
                    epochDay,
                    tag == DATE_TAG ? ABSENT : reader.readVarLong(),
                    flaggedTag == tag ? epochDay : reader.readVarLong()));
        }
        return origins;
    }

    /** Returns whether {@code split} corrects one of the same ex-date that was booked before this mark was loaded, and reversed from {@code minReversalPosition} on. */
    private boolean followsReversedSplit(BookedAction<Split> split, ActionCatalog actions, long minReversalPosition) {
        return actions.getRemovedSplits().stream()
                .anyMatch(removed -> removed.position() < position
                        && removed.lastPosition() >= minReversalPosition
                        && removed.getEpochDay() == split.getEpochDay()
                        && removed.action().instrumentId() == split.action().instrumentId());
    }
}
