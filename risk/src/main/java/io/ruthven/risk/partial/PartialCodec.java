package io.ruthven.risk.partial;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.report.Amounts;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.ScopeTotals;
import io.ruthven.risk.report.ScopeTotals.Label;
import io.ruthven.risk.report.SliceTotals;
import io.ruthven.risk.report.Totals;
import io.ruthven.risk.scenario.ScenarioCalendar;
import io.ruthven.risk.scenario.ScenarioDates;
import io.ruthven.risk.scenario.SplitHistory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link PartialReport}: a magic number, a version, the fields, and the SHA-256 of all of those. */
public final class PartialCodec {
    private static final byte[] MAGIC = "RUTHRISK".getBytes(StandardCharsets.US_ASCII);

    /** It also changes with the order of any floating-point sum, so that a reducer never mixes two orders. */
    private static final int VERSION = 1;

    private PartialCodec() {}

    public static byte[] encodePartial(PartialReport partial) {
        ByteWriter writer = new ByteWriter().writeRaw(MAGIC, 0, MAGIC.length).writeInt(VERSION);
        writeInputs(partial.inputs(), partial.totals().slices().first() == 0, writer);
        writeSliceTotals(partial.totals(), writer);
        writeMap(partial.baselines().profitsByDesk(), PartialCodec::writeDecimal, writer);
        writeOptional(partial.baselines().unavailableReason(), PartialCodec::writeString, writer);
        writeOptional(partial.receipt(), (receipt, output) -> output.writeBytes(receipt.toBytes()), writer);
        byte[] digest = Sha256.computeDigest(writer.getArray(), 0, writer.getLength());
        return writer.writeRaw(digest, 0, digest.length).toByteArray();
    }

    /** Throws {@link MalformedDataException} unless {@code bytes} are an intact result of {@link #encodePartial}. */
    public static PartialReport decodePartial(byte[] bytes) {
        int length = bytes.length - Sha256.DIGEST_BYTES;
        if (length < MAGIC.length + Integer.BYTES || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new MalformedDataException("not a file of risk vectors; expected the --vectors-output of 'risk var'");
        }
        ByteReader reader = new ByteReader(bytes, MAGIC.length, length - MAGIC.length);
        int version = reader.readInt();
        if (version != VERSION) {
            throw new MalformedDataException("the risk vectors have version " + version + "; expected " + VERSION
                    + ", so use one release for all workers and the reducer");
        }
        if (!Arrays.equals(Sha256.computeDigest(bytes, 0, length), Arrays.copyOfRange(bytes, length, bytes.length))) {
            throw new MalformedDataException("the risk vectors are truncated or do not match their checksum");
        }
        RiskReport inputs = readInputs(reader);
        PartialReport partial = new PartialReport(
                inputs,
                readSliceTotals(reader, inputs.scenarioDates()),
                new DeskBaselines(
                        readMap(reader, PartialCodec::readDecimal), readOptional(reader, ByteReader::readString)),
                readOptional(reader, input -> SnapshotReceipt.fromBytes(input.readBytes())));
        reader.requireEnd();
        return partial;
    }

    /** The sources can be larger than a worker's vectors, and are the same for all workers. */
    private static void writeInputs(RiskReport report, boolean hasSources, ByteWriter writer) {
        CutHeader header = report.cutHeader();
        writer.writeUuid(header.clusterId()).writeLong(header.position()).writeLong(header.timestampMicros());
        writer.writeLong(header.previousEndOfDayPosition()).writeString(header.marksVersion());
        writer.writeString(report.cutChecksum());
        writer.writeList(hasSources ? report.sources() : List.of(), SourceStatistics::encode);
        writeMap(report.marketDataChecksums(), PartialCodec::writeString, writer);
        writer.writeList(report.scenarioDates(), PartialCodec::writeDate);
        writeSplits(report.splits(), writer);
        writeSettings(report.settings(), writer);
        writer.writeString(report.currency()).writeList(report.retiredOverrides(), PartialCodec::writeString);
        writer.writeList(
                report.missingInputs().stream()
                        .limit(PartialReport.MAX_MISSING_INPUT_COUNT)
                        .toList(),
                (input, output) -> {
                    input.instrument().encode(output);
                    output.writeString(input.reason());
                });
        writer.writeBoolean(report.hasWholeAccounts());
    }

    private static RiskReport readInputs(ByteReader reader) {
        return new RiskReport(
                new CutHeader(
                        reader.readUuid(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readString()),
                reader.readString(),
                reader.readList(SourceStatistics::decode),
                readMap(reader, ByteReader::readString),
                reader.readList(PartialCodec::readDate),
                readSplits(reader),
                readSettings(reader),
                reader.readString(),
                Map.of(),
                reader.readList(ByteReader::readString),
                reader.readList(input -> new MissingInput(Instrument.decode(input), input.readString())),
                null,
                List.of(),
                List.of(),
                List.of(),
                reader.readBoolean());
    }

    private static void writeSplits(SplitHistory splits, ByteWriter writer) {
        writer.writeBoolean(splits.isKnown()).writeList(splits.entries(), (split, output) -> {
            writeDate(split.exDate(), output.writeInt(split.instrumentId()));
            output.writeInt(split.numerator()).writeInt(split.denominator()).writeBoolean(split.isApplied());
        });
        writer.writeList(new TreeSet<>(splits.unlistedIds()), (id, output) -> output.writeInt(id));
        writer.writeList(
                new TreeMap<>(splits.retiredSymbols()).entrySet(),
                (entry, output) -> output.writeInt(entry.getKey()).writeString(entry.getValue()));
        writeOptional(splits.marksDate(), PartialCodec::writeDate, writer.writeBoolean(splits.hasLaterSplits()));
    }

    private static SplitHistory readSplits(ByteReader reader) {
        return new SplitHistory(
                reader.readBoolean(),
                reader.readList(input -> new SplitHistory.Entry(
                        input.readInt(), readDate(input), input.readInt(), input.readInt(), input.readBoolean())),
                Set.copyOf(reader.readList(ByteReader::readInt)),
                toMap(reader.readList(input -> Map.entry(input.readInt(), input.readString()))),
                reader.readBoolean(),
                readOptional(reader, PartialCodec::readDate));
    }

    private static void writeSettings(RiskSettings settings, ByteWriter writer) {
        writeDecimal(settings.confidence(), writer);
        writeDecimal(settings.shortfallConfidence(), writer);
        writeOptional(settings.currency(), PartialCodec::writeString, writer);
        writeSortedStrings(settings.constantRateCurrencies(), writer);
        writer.writeInt(settings.contributorCount());
        writer.writeList(settings.conditions(), PartialCodec::writeString);
        writer.writeList(settings.groupNames(), PartialCodec::writeString);
    }

    private static RiskSettings readSettings(ByteReader reader) {
        return new RiskSettings(
                readDecimal(reader),
                readDecimal(reader),
                readOptional(reader, ByteReader::readString),
                readSortedStrings(reader),
                reader.readInt(),
                reader.readList(ByteReader::readString),
                reader.readList(ByteReader::readString));
    }

    private static void writeSliceTotals(SliceTotals totals, ByteWriter writer) {
        writer.writeShort(totals.slices().first()).writeShort(totals.slices().last());
        writer.writeShort(totals.sliceCount()).writeLong(totals.rowCount());
        writeMap(new TreeMap<>(totals.parameters()), PartialCodec::writeString, writer);
        writeSortedStrings(totals.heldCurrencies(), writer);
        writer.writeString(totals.fallbackCurrency());
        writer.writeList(totals.scenarioDates().startDates(), PartialCodec::writeDate);
        writer.writeList(totals.calendar().dates(), PartialCodec::writeDate);
        writer.writeList(new TreeSet<>(totals.calendar().holidays()), PartialCodec::writeDate);
        writeSortedStrings(totals.unusedConditions(), writer);
        writer.writeList(totals.desks(), PartialCodec::writeScope);
        writer.writeList(totals.groupNames(), PartialCodec::writeString);
        writer.writeList(totals.groups(), PartialCodec::writeScope);
    }

    private static SliceTotals readSliceTotals(ByteReader reader, List<LocalDate> endDates) {
        int scenarioCount = endDates.size();
        return new SliceTotals(
                new SliceRange(reader.readUnsignedShort(), reader.readUnsignedShort()),
                reader.readUnsignedShort(),
                reader.readLong(),
                readMap(reader, ByteReader::readString),
                readSortedStrings(reader),
                reader.readString(),
                new ScenarioDates(reader.readList(PartialCodec::readDate), endDates),
                new ScenarioCalendar(
                        reader.readList(PartialCodec::readDate),
                        Set.copyOf(reader.readList(PartialCodec::readDate)),
                        scenarioCount),
                readSortedStrings(reader),
                reader.readList(input -> readScope(input, scenarioCount)),
                reader.readList(ByteReader::readString),
                reader.readList(input -> readScope(input, scenarioCount)));
    }

    private static void writeScope(ScopeTotals scope, ByteWriter writer) {
        writer.writeList(
                scope.key(),
                (label, output) -> output.writeString(label.value()).writeInt(label.ownerId()));
        writer.writeList(scope.sliceTotals(), (totals, output) -> {
            writeOptional(totals.amounts(), PartialCodec::writeAmounts, output);
            for (double profit : totals.profits()) {
                output.writeLong(Double.doubleToRawLongBits(profit));
            }
        });
    }

    private static ScopeTotals readScope(ByteReader reader, int scenarioCount) {
        return new ScopeTotals(
                reader.readList(input -> new Label(input.readString(), input.readInt())), reader.readList(input -> {
                    Amounts amounts = readOptional(input, PartialCodec::readAmounts);
                    double[] profits = new double[scenarioCount];
                    Arrays.setAll(profits, scenario -> Double.longBitsToDouble(input.readLong()));
                    return new Totals(amounts, profits);
                }));
    }

    private static void writeAmounts(Amounts amounts, ByteWriter writer) {
        List.of(amounts.profit(), amounts.grossExposure(), amounts.netExposure())
                .forEach(amount -> writeDecimal(amount, writer));
    }

    private static Amounts readAmounts(ByteReader reader) {
        return new Amounts(readDecimal(reader), readDecimal(reader), readDecimal(reader));
    }

    /** Unlike those of the protocol, these decimals have no limit on their digits. */
    private static void writeDecimal(BigDecimal value, ByteWriter writer) {
        writer.writeBytes(value.unscaledValue().toByteArray()).writeInt(value.scale());
    }

    private static BigDecimal readDecimal(ByteReader reader) {
        return new BigDecimal(new BigInteger(reader.readBytes()), reader.readInt());
    }

    private static void writeDate(LocalDate date, ByteWriter writer) {
        writer.writeSignedVarLong(date.toEpochDay());
    }

    private static LocalDate readDate(ByteReader reader) {
        return LocalDate.ofEpochDay(reader.readSignedVarLong());
    }

    private static void writeString(String text, ByteWriter writer) {
        writer.writeString(text);
    }

    private static void writeSortedStrings(Collection<String> texts, ByteWriter writer) {
        writer.writeList(new TreeSet<>(texts), PartialCodec::writeString);
    }

    private static Set<String> readSortedStrings(ByteReader reader) {
        return new TreeSet<>(reader.readList(ByteReader::readString));
    }

    private static <T> void writeOptional(@Nullable T value, BiConsumer<T, ByteWriter> encoder, ByteWriter writer) {
        writer.writeBoolean(value != null);
        if (value != null) {
            encoder.accept(value, writer);
        }
    }

    private static <T> @Nullable T readOptional(ByteReader reader, Function<ByteReader, T> decoder) {
        return reader.readBoolean() ? decoder.apply(reader) : null;
    }

    private static <V> void writeMap(Map<String, V> map, BiConsumer<V, ByteWriter> encoder, ByteWriter writer) {
        writer.writeList(
                map.entrySet(),
                (entry, output) -> encoder.accept(entry.getValue(), output.writeString(entry.getKey())));
    }

    private static <V> Map<String, V> readMap(ByteReader reader, Function<ByteReader, V> decoder) {
        return toMap(reader.readList(input -> Map.entry(input.readString(), decoder.apply(input))));
    }

    private static <K, V> Map<K, V> toMap(List<Map.Entry<K, V>> entries) {
        Map<K, V> map = new LinkedHashMap<>();
        entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
        return map;
    }
}
