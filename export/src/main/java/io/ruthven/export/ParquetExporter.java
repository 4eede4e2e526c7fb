package io.ruthven.export;

import io.ruthven.export.DictionaryEncoder.Values;
import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.export.ExportColumn.InstrumentDecimal;
import io.ruthven.export.ExportColumn.Owned;
import io.ruthven.export.ExportColumn.Owner;
import io.ruthven.export.ExportColumn.RowDecimal;
import io.ruthven.export.ExportColumn.Text;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a cut, or of its slices, as Parquet. An instance encodes the instruments once, and is thread-safe. */
public final class ParquetExporter {
    /** Each row group repeats the dictionaries, but is also the unit of parallelism. */
    private static final int CHUNKS_PER_ROW_GROUP = 4;

    private final List<ExportColumn> columns;
    private final Valuation instruments;
    private final ParquetTypes types;
    private final @Nullable PageCodec codec;
    private final Map<String, Values> instrumentValues;

    /** An encoder has arrays as long as the instrument list, so the slices share them. */
    private final Queue<RowGroupEncoder> idleEncoders = new ConcurrentLinkedQueue<>();

    private ParquetExporter(
            List<ExportColumn> columns, Valuation instruments, ParquetTypes types, @Nullable PageCodec codec) {
        this.columns = columns;
        this.instruments = instruments;
        this.types = types;
        this.codec = codec;
        instrumentValues = encodeValues(instruments, Owner.INSTRUMENT);
    }

    /** Writes {@link ExportColumn#EXPORTED} and the attributes uncompressed, with types that hold every value. */
    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        createExporter(new Valuation(cut), false).writeFile(RowSource.of(cut), output);
    }

    /** Shared types differ between files only for an amount with more integer digits than they hold. */
    static Exporter createExporter(Valuation valuation, boolean sharesTypes) {
        List<ExportColumn> columns =
                ExportColumn.appendAttributes(ExportColumn.EXPORTED, valuation.getAttributeNames());
        ParquetTypes types = sharesTypes
                ? ParquetTypes.deriveFromInstruments(valuation, false)
                : ParquetTypes.createStandardTypes(valuation);
        ParquetExporter exporter = new ParquetExporter(columns, valuation, types, null);
        return (rows, encoderCount, output) -> exporter.writeFile(
                rows, types.widenForRows(rows, columns, encoderCount), Map.of(), encoderCount, output);
    }

    /**
     * Returns a writer of {@link ExportColumn#PUBLISHED} with compression and statistics, for the cut of which {@code part}
     * holds any slices. Its types are equal for all slices.
     */
    public static ParquetExporter forSlices(Cut part, PageCodec codec, boolean usesTextDecimals) {
        Valuation valuation = new Valuation(part);
        return new ParquetExporter(
                ExportColumn.appendAttributes(ExportColumn.PUBLISHED, part),
                valuation,
                ParquetTypes.deriveFromInstruments(valuation, usesTextDecimals),
                codec);
    }

    /**
     * Writes the rows of {@code slice}, with {@code metadata} in the footer.
     *
     * @throws ArithmeticException if an amount has more integer digits than its column
     */
    public void writeSlice(Cut slice, Map<String, String> metadata, int encoderCount, OutputStream output)
            throws IOException {
        writeFile(RowSource.of(slice), types, metadata, encoderCount, output);
    }

    private void writeFile(
            RowSource rows,
            ParquetTypes amountTypes,
            Map<String, String> metadata,
            int encoderCount,
            OutputStream output)
            throws IOException {
        ParquetWriter writer = new ParquetWriter(output);
        Queue<RowGroupEncoder> usedEncoders = new ConcurrentLinkedQueue<>();
        Supplier<RowGroupEncoder> encoderFactory = () -> {
            RowGroupEncoder encoder = new RowGroupEncoder(writer, amountTypes, idleEncoders.poll());
            usedEncoders.add(encoder);
            return encoder;
        };
        rows.processBlocks(CHUNKS_PER_ROW_GROUP * RowCodec.CHUNK_ROW_COUNT, true, encoderCount, encoderFactory);
        RowGroupEncoder encoder = Objects.requireNonNullElseGet(usedEncoders.peek(), encoderFactory);
        writer.writeFooter(
                encoder.encoders.stream().map(column -> column.column).toList(), metadata, codec != null);
        idleEncoders.addAll(usedEncoders);
    }

    private Map<String, Values> encodeValues(Valuation valuation, Owner owner) {
        Map<String, Values> values = new HashMap<>();
        for (ExportColumn column : columns) {
            if (column instanceof Owned owned && owned.owner() == owner) {
                values.put(column.name(), encodeValues(valuation, owned));
            }
        }
        return values;
    }

    private Values encodeValues(Valuation valuation, Owned column) {
        int ownerCount = valuation.countOwners(column.owner());
        if (column instanceof ExportColumn.Id) {
            return Values.of(
                    ParquetColumn.ofRequired(column.name(), ParquetColumn.Type.INT32),
                    ownerCount,
                    (writer, index) -> writer.writeInt(valuation.getOwnerId(column.owner(), index)));
        }
        if (column instanceof Text text) {
            return Values.of(
                    ParquetColumn.ofRequired(column.name(), ParquetColumn.Type.STRING), ownerCount, (writer, index) -> {
                        byte[] bytes = text.reader().readText(valuation, index).getBytes(StandardCharsets.UTF_8);
                        writer.writeInt(bytes.length).writeRaw(bytes, 0, bytes.length);
                    });
        }
        InstrumentDecimal decimal = (InstrumentDecimal) column;
        ParquetColumn type = types.selectType(decimal);
        MutableDecimal value = new MutableDecimal();
        return Values.of(type, ownerCount, (writer, index) -> {
            if (valuation.getTerms(decimal.term()).loadValue(index, value)) {
                type.writeDecimal(value, writer);
            }
        });
    }

    private final class RowGroupEncoder implements RowSource.Encoder {
        private final ParquetWriter writer;
        private final ValuedRow valued = new ValuedRow(instruments);
        private final List<ColumnEncoder> encoders = new ArrayList<>();
        private final DictionaryEncoder[] accountEncoders;
        private final DictionaryEncoder[] instrumentEncoders;
        private final DecimalEncoder[] amountEncoders;
        private final Amount[] amounts;

        /** Has the accounts of the current row group. */
        private Valuation valuation = instruments;

        private int rowCount;

        /** Takes over the dictionary encoders of {@code idle}. */
        RowGroupEncoder(ParquetWriter writer, ParquetTypes amountTypes, @Nullable RowGroupEncoder idle) {
            this.writer = writer;
            List<DictionaryEncoder> ofAccounts = new ArrayList<>();
            List<DictionaryEncoder> ofInstruments = new ArrayList<>();
            List<DecimalEncoder> ofAmounts = new ArrayList<>();
            List<Amount> amountList = new ArrayList<>();
            for (ExportColumn column : columns) {
                if (column instanceof RowDecimal decimal) {
                    DecimalEncoder encoder = new DecimalEncoder(amountTypes.selectType(decimal), codec);
                    encoders.add(encoder);
                    ofAmounts.add(encoder);
                    amountList.add(decimal.amount());
                    continue;
                }
                Values values = instrumentValues.get(column.name());
                DictionaryEncoder encoder = idle != null
                        ? (DictionaryEncoder) idle.encoders.get(encoders.size())
                        : new DictionaryEncoder(
                                values != null ? values : encodeValues(instruments, (Owned) column), codec);
                encoders.add(encoder);
                (values != null ? ofInstruments : ofAccounts).add(encoder);
            }
            accountEncoders = ofAccounts.toArray(DictionaryEncoder[]::new);
            instrumentEncoders = ofInstruments.toArray(DictionaryEncoder[]::new);
            amountEncoders = ofAmounts.toArray(DecimalEncoder[]::new);
            amounts = amountList.toArray(Amount[]::new);
        }

        @Override
        public void encodeBlock(RowBlock block) {
            valuation = instruments.withAccountsOf(block);
            Map<String, Values> accountValues = encodeValues(valuation, Owner.ACCOUNT);
            for (DictionaryEncoder encoder : accountEncoders) {
                encoder.setValues(Objects.requireNonNull(accountValues.get(encoder.column.name())));
            }
            encoders.forEach(ColumnEncoder::startRowGroup);
            rowCount = 0;
            for (int chunkIndex = 0; rowCount < block.rows().getRowCount(); chunkIndex++) {
                int chunkRowCount = valued.forEachRow(block, chunkIndex, this::encodeRow);
                encoders.forEach(encoder -> encoder.finishDataPage(chunkRowCount));
                rowCount += chunkRowCount;
            }
            if (rowCount > 0) {
                encoders.forEach(ColumnEncoder::finishRowGroup);
            }
        }

        @Override
        public void writeBlock() throws IOException {
            if (rowCount > 0) {
                writer.writeRowGroup(rowCount, encoders);
            }
        }

        private void encodeRow() {
            int account = valued.getAccountIndex();
            for (DictionaryEncoder encoder : accountEncoders) {
                encoder.addValueOf(account);
            }
            int instrument = valued.getInstrumentIndex();
            for (DictionaryEncoder encoder : instrumentEncoders) {
                encoder.addValueOf(instrument);
            }
            for (int index = 0; index < amounts.length; index++) {
                MutableDecimal value = valued.findAmount(amounts[index]);
                // An export has scanned its rows for their types already.
                if (codec != null && value != null && !amountEncoders[index].column.canHold(value)) {
                    throw describeOverflow(amountEncoders[index].column, value);
                }
                amountEncoders[index].addDecimal(value);
            }
        }

        private ArithmeticException describeOverflow(ParquetColumn column, MutableDecimal value) {
            return new ArithmeticException(
                    column.name() + " " + value.toBigDecimal().toPlainString() + " of account "
                            + valuation.getOwnerId(Owner.ACCOUNT, valued.getAccountIndex()) + " in instrument "
                            + valuation.getOwnerId(Owner.INSTRUMENT, valued.getInstrumentIndex())
                            + " does not fit DECIMAL(" + column.precision() + ", " + column.scale() + ")");
        }
    }
}
