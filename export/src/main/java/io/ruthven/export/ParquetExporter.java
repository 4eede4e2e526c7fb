package io.ruthven.export;

import io.ruthven.export.DictionaryEncoder.Values;
import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.export.ExportColumn.InstrumentDecimal;
import io.ruthven.export.ExportColumn.Owned;
import io.ruthven.export.ExportColumn.Owner;
import io.ruthven.export.ExportColumn.RowDecimal;
import io.ruthven.export.ExportColumn.Text;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowSelection;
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
        exportRows(cut, cut, RowSelection.ALL, output);
    }

    /** Does the same for the rows of {@code selection}, with the attributes of {@code source}, which has the same accounts and instruments. */
    public static void exportRows(Cut cut, Cut source, RowSelection selection, OutputStream output) throws IOException {
        Valuation valuation = new Valuation(cut, source, selection);
        List<ExportColumn> columns = ExportColumn.appendAttributes(ExportColumn.EXPORTED, source);
        ParquetTypes types = ParquetTypes.scanRows(cut, valuation, columns);
        new ParquetExporter(columns, valuation, types, null)
                .writeFile(cut, valuation, Map.of(), OrderedPipeline.getDefaultEncoderCount(), output);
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
        writeFile(slice, instruments.withAccountsOf(slice), metadata, encoderCount, output);
    }

    private void writeFile(
            Cut cut, Valuation valuation, Map<String, String> metadata, int encoderCount, OutputStream output)
            throws IOException {
        OutputTable table =
                new OutputTable(cut, valuation, encodeValues(valuation, Owner.ACCOUNT), new ParquetWriter(output));
        Queue<RowGroupEncoder> usedEncoders = new ConcurrentLinkedQueue<>();
        int groupCount = (cut.getChunkCount() + CHUNKS_PER_ROW_GROUP - 1) / CHUNKS_PER_ROW_GROUP;
        OrderedPipeline.processBlocks(groupCount, encoderCount, () -> acquireEncoder(table, usedEncoders));
        RowGroupEncoder encoder =
                Objects.requireNonNullElseGet(usedEncoders.peek(), () -> acquireEncoder(table, usedEncoders));
        table.writer.writeFooter(
                encoder.encoders.stream().map(column -> column.column).toList(), metadata, codec != null);
        idleEncoders.addAll(usedEncoders);
    }

    private RowGroupEncoder acquireEncoder(OutputTable table, Queue<RowGroupEncoder> usedEncoders) {
        RowGroupEncoder encoder = new RowGroupEncoder(table, idleEncoders.poll());
        usedEncoders.add(encoder);
        return encoder;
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

    /** The input and output of one file. */
    private record OutputTable(Cut cut, Valuation valuation, Map<String, Values> accountValues, ParquetWriter writer) {}

    private final class RowGroupEncoder implements OrderedPipeline.BlockEncoder {
        private final OutputTable table;
        private final ValuedRow valued;
        private final List<ColumnEncoder> encoders = new ArrayList<>();
        private final DictionaryEncoder[] accountEncoders;
        private final DictionaryEncoder[] instrumentEncoders;
        private final DecimalEncoder[] amountEncoders;
        private final Amount[] amounts;
        private int rowCount;

        /** Takes over the column encoders of {@code idle} that do not depend on the accounts. */
        RowGroupEncoder(OutputTable table, @Nullable RowGroupEncoder idle) {
            this.table = table;
            valued = new ValuedRow(table.valuation);
            List<DictionaryEncoder> ofAccounts = new ArrayList<>();
            List<DictionaryEncoder> ofInstruments = new ArrayList<>();
            List<DecimalEncoder> ofAmounts = new ArrayList<>();
            List<Amount> amountList = new ArrayList<>();
            for (ExportColumn column : columns) {
                Values accountValues = table.accountValues.get(column.name());
                ColumnEncoder encoder = accountValues != null
                        ? new DictionaryEncoder(accountValues, codec)
                        : idle != null ? idle.encoders.get(encoders.size()) : createEncoder(column);
                encoders.add(encoder);
                if (column instanceof RowDecimal decimal) {
                    ofAmounts.add((DecimalEncoder) encoder);
                    amountList.add(decimal.amount());
                } else {
                    (accountValues != null ? ofAccounts : ofInstruments).add((DictionaryEncoder) encoder);
                }
            }
            accountEncoders = ofAccounts.toArray(DictionaryEncoder[]::new);
            instrumentEncoders = ofInstruments.toArray(DictionaryEncoder[]::new);
            amountEncoders = ofAmounts.toArray(DecimalEncoder[]::new);
            amounts = amountList.toArray(Amount[]::new);
        }

        @Override
        public void encodeBlock(int groupIndex) {
            encoders.forEach(ColumnEncoder::startRowGroup);
            rowCount = 0;
            int endIndex = Math.min(table.cut.getChunkCount(), (groupIndex + 1) * CHUNKS_PER_ROW_GROUP);
            for (int chunkIndex = groupIndex * CHUNKS_PER_ROW_GROUP; chunkIndex < endIndex; chunkIndex++) {
                int chunkRowCount = valued.forEachRow(table.cut, chunkIndex, this::encodeRow);
                if (chunkRowCount > 0) {
                    encoders.forEach(encoder -> encoder.finishDataPage(chunkRowCount));
                }
                rowCount += chunkRowCount;
            }
            if (rowCount > 0) {
                encoders.forEach(ColumnEncoder::finishRowGroup);
            }
        }

        @Override
        public void writeBlock() throws IOException {
            if (rowCount > 0) {
                table.writer.writeRowGroup(rowCount, encoders);
            }
        }

        private ColumnEncoder createEncoder(ExportColumn column) {
            return column instanceof RowDecimal decimal
                    ? new DecimalEncoder(types.selectType(decimal), codec)
                    : new DictionaryEncoder(Objects.requireNonNull(instrumentValues.get(column.name())), codec);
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
                            + table.valuation.getOwnerId(Owner.ACCOUNT, valued.getAccountIndex()) + " in instrument "
                            + table.valuation.getOwnerId(Owner.INSTRUMENT, valued.getInstrumentIndex())
                            + " does not fit DECIMAL(" + column.precision() + ", " + column.scale() + ")");
        }
    }
}
