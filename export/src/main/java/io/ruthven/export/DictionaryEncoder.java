package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes a field of the rows' accounts or instruments. A row group's dictionary holds only the values that it uses. */
final class DictionaryEncoder extends ColumnEncoder {
    private static final int NULL_CODE = -1;
    private static final int GROUP_SIZE = 8;

    /** A column's distinct values in the plain encoding, and each account's or instrument's index into them. */
    record Values(ParquetColumn column, byte[][] encodedValues, int[] codesByOwner) {
        /** {@code encoder} writes the value of one owner, or nothing for null. */
        static Values of(ParquetColumn column, int ownerCount, ObjIntConsumer<ByteWriter> encoder) {
            List<byte[]> values = new ArrayList<>();
            Map<ByteBuffer, Integer> codesByValue = new HashMap<>(Map.of(ByteBuffer.allocate(0), NULL_CODE));
            int[] codes = new int[ownerCount];
            ByteWriter writer = new ByteWriter();
            for (int owner = 0; owner < ownerCount; owner++) {
                writer.clear();
                encoder.accept(writer, owner);
                byte[] value = writer.toByteArray();
                codes[owner] = codesByValue.computeIfAbsent(ByteBuffer.wrap(value), absent -> values.size());
                if (codes[owner] == values.size()) {
                    values.add(value);
                }
            }
            return new Values(column, values.toArray(byte[][]::new), codes);
        }
    }

    private Values values;
    private final ByteWriter entries = new ByteWriter();
    private final int[] pageEntries = new int[RowCodec.CHUNK_ROW_COUNT];
    private int pageEntryCount;

    // A sparse set: a code has an entry only if the two arrays agree, so neither needs clearing.
    private int[] entriesByCode;
    private int[] codesByEntry;
    private int entryCount;

    DictionaryEncoder(Values values, @Nullable PageCodec codec) {
        super(values.column(), RLE_DICTIONARY, codec);
        this.values = values;
        entriesByCode = new int[values.encodedValues().length];
        codesByEntry = new int[entriesByCode.length];
    }

    /** Replaces the values between two row groups. */
    void setValues(Values next) {
        values = next;
        if (next.encodedValues().length > entriesByCode.length) {
            entriesByCode = new int[next.encodedValues().length];
            codesByEntry = new int[entriesByCode.length];
        }
    }

    void addValueOf(int owner) {
        int code = values.codesByOwner()[owner];
        addDefinitionLevel(code != NULL_CODE);
        if (code == NULL_CODE) {
            return;
        }
        int entry = entriesByCode[code];
        if (entry >= entryCount || codesByEntry[entry] != code) {
            entry = entryCount++;
            entriesByCode[code] = entry;
            codesByEntry[entry] = code;
            byte[] value = values.encodedValues()[code];
            entries.writeRaw(value, 0, value.length);
        }
        pageEntries[pageEntryCount++] = entry;
    }

    @Override
    void finishRowGroup() {
        includeInStatistics(entries);
        if (entryCount == 0) {
            // Only marks can all be null. fastparquet cannot read an empty page, so this one gets an unused zero.
            column.writeDecimal(new MutableDecimal(), entries);
            entryCount = 1;
        }
        writeDictionaryPage(entryCount, entries);
        entries.clear();
        entryCount = 0;
    }

    /** Writes the bit width and one bit-packed run of the hybrid encoding, least significant bit first. */
    @Override
    void drainValues(ByteWriter output) {
        int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(entryCount);
        int groupCount = (pageEntryCount + GROUP_SIZE - 1) / GROUP_SIZE;
        Arrays.fill(pageEntries, pageEntryCount, groupCount * GROUP_SIZE, 0);
        output.writeByte(bitWidth).writeVarLong((long) groupCount << 1 | 1);
        int endOffset = output.getLength() + groupCount * bitWidth;
        long word = 0;
        int bitCount = 0;
        for (int index = 0; index < groupCount * GROUP_SIZE; index++) {
            long entry = pageEntries[index];
            word |= entry << bitCount;
            bitCount += bitWidth;
            if (bitCount >= Long.SIZE) {
                output.writeLong(word);
                bitCount -= Long.SIZE;
                word = entry >>> (bitWidth - bitCount);
            }
        }
        output.writeLong(word).setLength(endOffset);
        pageEntryCount = 0;
    }
}
