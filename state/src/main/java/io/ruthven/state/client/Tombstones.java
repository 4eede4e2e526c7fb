package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.rows.collection.PersistentMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the log had decided the commands of evicted clients, from version 3 on. The tombstone of a client with a rejected
 * booking stays until that trade date closes, after which the booking cannot apply.
 */
final class Tombstones {
    /** At least this many of the other tombstones stay, and at most twice as many. */
    static final int GENERATION_SIZE = 1 << 16;

    private static final PersistentMap<Long, Tombstone> EMPTY = new PersistentMap<>();

    /** {@code endEpochDay} follows the trade dates of all rejected bookings of the client, and is 0 without any. */
    record Tombstone(long clientId, long nextSequence, int endEpochDay) {
        void encode(ByteWriter writer) {
            writer.writeLong(clientId).writeVarLong(nextSequence).writeVarLong(endEpochDay);
        }

        static Tombstone decode(ByteReader reader) {
            return new Tombstone(reader.readLong(), reader.readVarLong(), reader.readVarInt(Integer.MAX_VALUE));
        }
    }

    private PersistentMap<Long, Tombstone> withOpenDate = EMPTY;
    private PersistentMap<Long, Tombstone> newGeneration = EMPTY;
    private PersistentMap<Long, Tombstone> oldGeneration = EMPTY;

    /** Requires that the client has no tombstone. */
    void addTombstone(Tombstone tombstone) {
        if (tombstone.endEpochDay() > 0) {
            withOpenDate = withOpenDate.put(tombstone.clientId(), tombstone);
            return;
        }
        if (newGeneration.size() == GENERATION_SIZE) {
            oldGeneration = newGeneration;
            newGeneration = EMPTY;
        }
        newGeneration = newGeneration.put(tombstone.clientId(), tombstone);
    }

    @Nullable
    Tombstone findTombstone(long clientId) {
        if (withOpenDate.size() + newGeneration.size() + oldGeneration.size() == 0) {
            return null;
        }
        Tombstone tombstone = withOpenDate.get(clientId);
        tombstone = tombstone != null ? tombstone : newGeneration.get(clientId);
        return tombstone != null ? tombstone : oldGeneration.get(clientId);
    }

    @Nullable
    Tombstone removeTombstone(long clientId) {
        Tombstone tombstone = findTombstone(clientId);
        if (tombstone != null) {
            withOpenDate = withOpenDate.remove(clientId);
            newGeneration = newGeneration.remove(clientId);
            oldGeneration = oldGeneration.remove(clientId);
        }
        return tombstone;
    }

    /** A client may also have had other results, so its tombstone joins the generations. */
    void closeDatesBefore(int epochDay) {
        for (Tombstone tombstone : withOpenDate.values()) {
            if (tombstone.endEpochDay() <= epochDay) {
                withOpenDate = withOpenDate.remove(tombstone.clientId());
                addTombstone(new Tombstone(tombstone.clientId(), tombstone.nextSequence(), 0));
            }
        }
    }

    void copyTo(Tombstones target) {
        target.withOpenDate = withOpenDate;
        target.newGeneration = newGeneration;
        target.oldGeneration = oldGeneration;
    }

    void encode(ByteWriter writer) {
        Stream.of(withOpenDate, newGeneration, oldGeneration)
                .forEach(map -> writer.writeList(map.values(), Tombstone::encode));
    }

    void decode(ByteReader reader) {
        withOpenDate = decodeMap(reader);
        newGeneration = decodeMap(reader);
        oldGeneration = decodeMap(reader);
    }

    private static PersistentMap<Long, Tombstone> decodeMap(ByteReader reader) {
        PersistentMap<Long, Tombstone> map = EMPTY;
        for (Tombstone tombstone : reader.readList(Tombstone::decode)) {
            map = map.put(tombstone.clientId(), tombstone);
        }
        return map;
    }
}
