package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the changes of a staged plan do to the state other than the rows. Its size does not depend on their number.
 *
 * @param unitsEpochDay the date in whose units the own changes are
 * @param ownChangeCount the changes that are recorded under the booking itself
 * @param generatedInstrument the cash instrument that a retirement defines
 * @param splitPositions the splits that convert a delivery
 */
public record PlanSummary(
        int unitsEpochDay,
        long ownChangeCount,
        @Nullable Instrument generatedInstrument,
        List<BucketChange> buckets,
        List<InstrumentChange> instruments,
        List<DatedSource> continuedSources,
        List<Long> splitPositions) {
    public static final PlanSummary EMPTY = new PlanSummary(0, 0, null, List.of(), List.of(), List.of(), List.of());

    /** What the plan adds to the two digests of a bucket, and a bound on the keys that it creates there. */
    public record BucketChange(int bucket, long rowDigest, long changeDigest, long highestKey) {
        private void encode(ByteWriter writer) {
            writer.writeByte(bucket)
                    .writeLong(rowDigest)
                    .writeLong(changeDigest)
                    .writeVarLong(highestKey);
        }

        private static BucketChange decode(ByteReader reader) {
            return new BucketChange(
                    reader.readUnsignedByte(), reader.readLong(), reader.readLong(), reader.readVarLong());
        }
    }

    /** An instrument with changes, and bounds on what they add to one row. The bounds are 0 if they only remove rows. */
    public record InstrumentChange(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        private void encode(ByteWriter writer) {
            writer.writeVarLong(instrumentId).writeVarLong(quantityMagnitude).writeVarLong(cashMagnitude);
        }

        private static InstrumentChange decode(ByteReader reader) {
            return new InstrumentChange(
                    reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong(), reader.readVarLong());
        }
    }

    /** The trade date and the source of a booking under which the plan records a continuation. */
    public record DatedSource(int epochDay, int source) {
        private void encode(ByteWriter writer) {
            writer.writeShort(epochDay).writeShort(source);
        }

        private static DatedSource decode(ByteReader reader) {
            return new DatedSource(reader.readUnsignedShort(), reader.readUnsignedShort());
        }
    }

    public PlanSummary {
        buckets = List.copyOf(buckets);
        instruments = List.copyOf(instruments);
        continuedSources = List.copyOf(continuedSources);
        splitPositions = List.copyOf(splitPositions);
    }

    public List<Integer> listInstrumentIds() {
        return instruments.stream().map(InstrumentChange::instrumentId).toList();
    }

    void encode(ByteWriter writer) {
        writer.writeShort(unitsEpochDay).writeVarLong(ownChangeCount).writeBoolean(generatedInstrument != null);
        if (generatedInstrument != null) {
            generatedInstrument.encode(writer);
        }
        writer.writeList(buckets, BucketChange::encode).writeList(instruments, InstrumentChange::encode);
        writer.writeList(continuedSources, DatedSource::encode);
        writer.writeList(splitPositions, (position, output) -> output.writeVarLong(position));
    }

    static PlanSummary decode(ByteReader reader) {
        return new PlanSummary(
                reader.readUnsignedShort(),
                reader.readVarLong(),
                reader.readBoolean() ? Instrument.decode(reader) : null,
                reader.readList(BucketChange::decode),
                reader.readList(InstrumentChange::decode),
                reader.readList(DatedSource::decode),
                reader.readList(ByteReader::readVarLong));
    }
}
