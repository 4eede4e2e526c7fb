package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.history.HistoryFilter;
import java.util.List;
import java.util.Set;

/** A question about the applied state. Its answer shows exactly one log position. */
public sealed interface Query {
    void encode(ByteWriter writer);

    /** Returns the closest query that a replica of an older {@code protocolVersion} can decode. */
    default Query downgradeTo(int protocolVersion) {
        return this;
    }

    /** Returns false if a replica of {@code protocolVersion} has nothing like this query, and would disconnect. */
    default boolean isSupportedBy(int protocolVersion) {
        return true;
    }

    /** The rows of one account, or one row if {@code instrumentId} is not 0. */
    record Positions(int accountId, int instrumentId) implements Query {
        private static final int TYPE = 1;

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(accountId).writeVarLong(instrumentId);
        }
    }

    /** A whole table of the state machine. The ordinal is the wire value. */
    enum Table implements Query {
        CUTS,
        PENDING_AMENDMENTS,
        INSTRUMENTS,
        ACCOUNTS,
        /** Open trade dates, source statistics and settings, and then a {@code SummaryAppendix}. */
        SUMMARY,
        SPLITS,
        EXPIRIES,
        RETIRED_INSTRUMENTS,
        /** For release 0.2.0, which takes later-dated splits out of a cut's marks only if they follow this position: the
         * later of {@link #VERSION_2_POSITION} and the last split whose marks version 3 may round. */
        ACTIVATION_POSITION,
        /** A position at which the instruments and accounts were as they are now. It changes when they do. */
        REFERENCE_POSITION,
        /** The splits and expiries of state machine version 1 that {@link #SPLITS} and {@link #EXPIRIES} lack. */
        UNLISTED_ACTIONS,
        REMOVED_SPLITS,
        /** The position at which state machine version 1 ended. Requires version 3. */
        VERSION_2_POSITION,
        /** Requires version 4. */
        ATTRIBUTE_NAMES;

        private static final int TYPE = 2;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 1 || compareTo(SUMMARY) <= 0;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeEnum(this);
        }
    }

    /** The part of a table of reference data that {@code filter} selects. */
    record Lookup(ReferenceFilter filter) implements Query {
        private static final int TYPE = 14;

        @Override
        public void encode(ByteWriter writer) {
            filter.encode(writer.writeByte(TYPE));
        }
    }

    /** The history record of the fill with the packed {@code identity}, for a reader of {@code protocolVersion}. */
    record Fill(byte[] identity, int protocolVersion) implements Query {
        private static final int VERSION_1_TYPE = 3;
        private static final int TYPE = 13;

        public Fill(byte[] identity) {
            this(identity, 2);
        }

        @Override
        public Fill downgradeTo(int olderVersion) {
            return new Fill(identity, olderVersion);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(protocolVersion == 1 ? VERSION_1_TYPE : TYPE).writeBytes(identity);
        }
    }

    /**
     * The first page of history records in an inclusive range of positions, for a reader of {@code protocolVersion}.
     *
     * @param fromRecordIndex the number of records at {@code fromPosition} that earlier pages have covered
     */
    record History(long fromPosition, long toPosition, HistoryFilter filter, int fromRecordIndex, int protocolVersion)
            implements Query {
        private static final int VERSION_1_TYPE = 4;
        private static final int TYPE = 12;

        public History(long fromPosition, long toPosition, HistoryFilter filter) {
            this(fromPosition, toPosition, filter, 0, 2);
        }

        public History resumeAt(long position, int recordIndex) {
            return new History(position, toPosition, filter, recordIndex, protocolVersion);
        }

        @Override
        public History downgradeTo(int olderVersion) {
            return new History(fromPosition, toPosition, filter, fromRecordIndex, olderVersion);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(protocolVersion == 1 ? VERSION_1_TYPE : TYPE);
            filter.encode(writer.writeVarLong(fromPosition).writeVarLong(toPosition));
            if (protocolVersion > 1) {
                writer.writeVarLong(fromRecordIndex);
            }
        }
    }

    /**
     * Like {@link History}, but {@code toPosition} may be beyond the log. If {@code fromPosition} is the next position, the
     * replica waits briefly for it, and otherwise answers with an empty page. The answer is a {@code ChangePage}.
     *
     * @param includesReference also selects the commands that change reference data or marks, whatever the filter
     */
    record Changes(
            long fromPosition, int fromRecordIndex, long toPosition, HistoryFilter filter, boolean includesReference)
            implements Query {
        private static final int TYPE = 15;
        private static final int REFERENCE_TYPE = 46;

        public Changes(long fromPosition, int fromRecordIndex, long toPosition, HistoryFilter filter) {
            this(fromPosition, fromRecordIndex, toPosition, filter, false);
        }

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > (includesReference ? 2 : 1);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(includesReference ? REFERENCE_TYPE : TYPE)
                    .writeVarLong(fromPosition)
                    .writeVarLong(fromRecordIndex);
            filter.encode(writer.writeVarLong(toPosition));
        }
    }

    /** The encoded {@link io.ruthven.protocol.wire.LiveMarks}. */
    record LiveMarks() implements Query {
        private static final int TYPE = 47;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE);
        }
    }

    /** The statistics of each source that the principal may see, on each open trade date. */
    record Sources() implements Query {
        private static final int TYPE = 8;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 1;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE);
        }
    }

    /** Has an empty answer, which shows that the replica has passed the {@link ReadBarrier}. */
    record Empty() implements Query {
        private static final int TYPE = 9;

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE);
        }
    }

    /** The {@link CutPage} of up to {@code maxCount} retained cuts from {@code fromPosition} upwards, or downwards. */
    record Cuts(long fromPosition, int maxCount, boolean isDescending) implements Query {
        private static final int TYPE = 5;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 1;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE)
                    .writeVarLong(fromPosition)
                    .writeVarLong(maxCount)
                    .writeBoolean(isDescending);
        }
    }

    /** The highest position whose log time is not after {@code timeMicros}, as a varint. */
    record PositionAt(long timeMicros) implements Query {
        private static final int TYPE = 6;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 1;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeLong(timeMicros);
        }
    }

    /** The rows of the accounts of {@code desk}, unless it is empty, in {@code instrumentId}, unless it is 0. */
    record Rows(String desk, int instrumentId) implements Query {
        public static final int MAX_ROW_COUNT = 500_000;

        private static final int TYPE = 7;

        public static void checkRowCount(int rowCount) {
            if (rowCount > MAX_ROW_COUNT) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        "more than " + MAX_ROW_COUNT + " rows match; use openPositions or take a cut instead");
            }
        }

        /** Throws for an unknown desk, whose empty answer would look like a flat position. */
        public static void checkDesk(String desk, boolean hasDeskAccount) {
            if (!desk.isEmpty() && !hasDeskAccount) {
                throw new RequestFailedException(ErrorCode.NOT_FOUND, "no account has the desk '" + desk + "'");
            }
        }

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 1;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeString(desk).writeVarLong(instrumentId);
        }
    }

    /** The encoded {@link io.ruthven.protocol.wire.SliceStatus} for one shard server, or for none if {@code shardId} is 0. */
    record SliceStatus(int shardId, long probedPosition) implements Query {
        private static final int TYPE = 17;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeByte(shardId).writeVarLong(probedPosition);
        }
    }

    /** The digest of each of {@code slices} at a recent {@code position}, or an empty list if the replica has not kept them. */
    record SliceDigests(long position, List<Integer> slices) implements Query {
        private static final int TYPE = 40;

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeVarLong(position).writeList(slices, (slice, output) -> output.writeByte(slice));
        }
    }

    /** The encoded {@link io.ruthven.protocol.slice.SliceMap}: which shard servers hold each slice. */
    record SliceMap() implements Query {
        private static final int TYPE = 16;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE);
        }
    }

    /** The encoded {@link MigrationStatus}. */
    record Migration() implements Query {
        private static final int TYPE = 51;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE);
        }
    }

    /** The {@link io.ruthven.protocol.command.IdRecipe} of a source and trade date, or an empty answer. */
    record Recipe(int source, int epochDay) implements Query {
        private static final int TYPE = 28;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(TYPE).writeShort(source).writeShort(epochDay);
        }
    }

    /** Makes a replica of an unsharded cluster keep {@code selection} for {@link ReadPages}. The answer is its ID, as a byte. */
    record OpenRead(long readId, Selection selection) implements Query {
        private static final int TYPE = 19;

        @Override
        public boolean isSupportedBy(int protocolVersion) {
            return protocolVersion > 2;
        }

        @Override
        public void encode(ByteWriter writer) {
            selection.encode(writer.writeByte(TYPE).writeLong(readId));
        }
    }

    /**
     * The list of the {@link ReadPage} with {@code pageIndex} of each of {@code slices}, whose earlier pages the server drops.
     * It ignores the barrier. Without slices it only keeps the read alive, or releases it.
     */
    record ReadPages(ReadKey key, List<Integer> slices, int pageIndex, boolean releasesRead) implements Query {
        private static final int TYPE = 20;

        public static ReadPages createRelease(ReadKey key) {
            return new ReadPages(key, List.of(), 0, true);
        }

        @Override
        public void encode(ByteWriter writer) {
            key.encode(writer.writeByte(TYPE));
            writer.writeList(slices, (slice, output) -> output.writeByte(slice));
            writer.writeVarLong(pageIndex).writeBoolean(releasesRead);
        }

        private static ReadPages decodeFields(ByteReader reader) {
            ReadKey key = ReadKey.decode(reader);
            List<Integer> slices = reader.readList(ByteReader::readUnsignedByte);
            if (Set.copyOf(slices).size() < slices.size()) {
                throw new MalformedDataException("the list of " + slices.size() + " slices repeats a slice");
            }
            return new ReadPages(key, slices, readId(reader), reader.readBoolean());
        }
    }

    static Query decode(ByteReader reader) {
        int type = reader.readUnsignedByte();
        return switch (type) {
            case Positions.TYPE -> new Positions(readId(reader), readId(reader));
            case Sources.TYPE -> new Sources();
            case LiveMarks.TYPE -> new LiveMarks();
            case Changes.TYPE, Changes.REFERENCE_TYPE ->
                new Changes(
                        reader.readVarLong(),
                        reader.readVarInt(Integer.MAX_VALUE),
                        reader.readVarLong(),
                        HistoryFilter.decode(reader),
                        type == Changes.REFERENCE_TYPE);
            case Recipe.TYPE -> new Recipe(reader.readUnsignedShort(), reader.readUnsignedShort());
            case OpenRead.TYPE -> new OpenRead(reader.readLong(), Selection.decode(reader));
            case ReadPages.TYPE -> ReadPages.decodeFields(reader);
            case Empty.TYPE -> new Empty();
            case SliceStatus.TYPE -> new SliceStatus(reader.readUnsignedByte(), reader.readVarLong());
            case SliceDigests.TYPE ->
                new SliceDigests(reader.readVarLong(), reader.readList(ByteReader::readUnsignedByte));
            case SliceMap.TYPE -> new SliceMap();
            case Migration.TYPE -> new Migration();
            case Table.TYPE -> reader.readEnum(Table.values());
            case Fill.TYPE -> new Fill(reader.readBytes());
            case Lookup.TYPE -> new Lookup(ReferenceFilter.decode(reader));
            case Fill.VERSION_1_TYPE -> new Fill(reader.readBytes(), 1);
            case History.TYPE ->
                new History(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        HistoryFilter.decode(reader),
                        reader.readVarInt(Integer.MAX_VALUE),
                        2);
            case History.VERSION_1_TYPE ->
                new History(reader.readVarLong(), reader.readVarLong(), HistoryFilter.decode(reader), 0, 1);
            case PositionAt.TYPE -> new PositionAt(reader.readLong());
            case Rows.TYPE -> new Rows(reader.readString(), readId(reader));
            case Cuts.TYPE ->
                new Cuts(reader.readVarLong(), reader.readVarInt(CutPage.MAX_CUT_COUNT), reader.readBoolean());
            default -> throw new MalformedDataException("unknown query type " + type);
        };
    }

    private static int readId(ByteReader reader) {
        return reader.readVarInt(Integer.MAX_VALUE);
    }
}
