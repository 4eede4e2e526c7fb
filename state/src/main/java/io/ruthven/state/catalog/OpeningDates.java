package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.PackedMap;
import java.util.Arrays;
import java.util.List;

/**
 * Upper bounds on the dates of opening positions, by which voters without rows exclude that a booking precedes one. They
 * decide which commands read a row, so checkpoints include them. No bound ever decreases.
 */
public final class OpeningDates {
    /** Beyond this count, the accounts' dates are merged into those of their slices. */
    static final int MAX_ACCOUNT_COUNT = 1 << 17;

    /** The bound of one instrument or account. */
    public record Bound(int id, int epochDay) {
        private void encode(ByteWriter writer) {
            writer.writeVarLong(id).writeShort(epochDay);
        }

        private static Bound decode(ByteReader reader) {
            return new Bound(reader.readVarInt(Integer.MAX_VALUE), reader.readUnsignedShort());
        }
    }

    private final int[] sliceEpochDays;

    /** The lowest bound of every instrument and account. Only a migration raises it. */
    private int minEpochDay;

    private PackedMap<Bound> instruments = createMap();
    /** Has only dates above those of their slices when they were added. */
    private PackedMap<Bound> accounts = createMap();

    OpeningDates(int sliceCount) {
        sliceEpochDays = new int[sliceCount];
    }

    public int getMinEpochDay() {
        return minEpochDay;
    }

    /** Requires that no bound has been raised. */
    public void setMinEpochDay(int epochDay) {
        minEpochDay = epochDay;
        Arrays.fill(sliceEpochDays, epochDay);
    }

    /** Returns the latest date of an opening position or a split, even a reversed one, for each instrument with one above {@link #getMinEpochDay}. */
    public List<Bound> getInstrumentBounds() {
        return instruments.values();
    }

    /** Requires a date above the instrument's bound. */
    public void setInstrumentDate(int instrumentId, int epochDay) {
        instruments = instruments.put(instrumentId, new Bound(instrumentId, epochDay));
    }

    public void removeInstrument(int instrumentId) {
        instruments = instruments.containsKey(instrumentId) ? instruments.remove(instrumentId) : instruments;
    }

    /** Returns false if no row of the account has an opening position after {@code epochDay}. */
    public boolean mayOpenAfter(int accountId, int epochDay) {
        if (sliceEpochDays[getSlice(accountId)] > epochDay) {
            return true;
        }
        Bound bound = accounts.get(accountId);
        return bound != null && bound.epochDay > epochDay;
    }

    public void raiseAccountDate(int accountId, int epochDay) {
        if (!mayOpenAfter(accountId, epochDay - 1)) {
            accounts = accounts.put(accountId, new Bound(accountId, epochDay));
        }
        if (accounts.values().size() > MAX_ACCOUNT_COUNT) {
            accounts.values().forEach(bound -> raiseSliceDate(bound.id, bound.epochDay));
            accounts = createMap();
        }
    }

    /** Raises the bound of every account in the slice of {@code accountId}, without using memory. */
    public void raiseSliceDate(int accountId, int epochDay) {
        int slice = getSlice(accountId);
        sliceEpochDays[slice] = Math.max(sliceEpochDays[slice], epochDay);
    }

    void copyTo(OpeningDates target) {
        System.arraycopy(sliceEpochDays, 0, target.sliceEpochDays, 0, sliceEpochDays.length);
        target.minEpochDay = minEpochDay;
        target.instruments = instruments;
        target.accounts = accounts;
    }

    void encode(ByteWriter writer) {
        Arrays.stream(sliceEpochDays).forEach(writer::writeShort);
        writer.writeShort(minEpochDay);
        instruments.writeValues(writer);
        accounts.writeValues(writer);
    }

    void decode(ByteReader reader) {
        Arrays.setAll(sliceEpochDays, slice -> reader.readUnsignedShort());
        minEpochDay = reader.readUnsignedShort();
        instruments = instruments.readValues(reader, Bound::id);
        accounts = accounts.readValues(reader, Bound::id);
    }

    private int getSlice(int accountId) {
        return Slices.getSlice(accountId, sliceEpochDays.length);
    }

    private static PackedMap<Bound> createMap() {
        return new PackedMap<>(Bound::encode, Bound::decode);
    }
}
