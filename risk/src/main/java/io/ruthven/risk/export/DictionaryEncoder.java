package io.ruthven.risk.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Encodes a text field of the rows' instruments. A row group's dictionary holds only the texts that it uses. */
final class DictionaryEncoder extends ColumnEncoder {
    /** The distinct values of a field in UTF-8, and each instrument's index into them. Encoders share it. */
    record Texts(byte[][] values, int[] codesByInstrument) {
        static Texts of(List<Instrument> instruments, Function<Instrument, String> field) {
            List<byte[]> values = new ArrayList<>();
            Map<String, Integer> codesByText = new HashMap<>();
            int[] codes = new int[instruments.size()];
            for (int index = 0; index < codes.length; index++) {
                String text = field.apply(instruments.get(index));
                codes[index] = codesByText.computeIfAbsent(text, absent -> values.size());
                if (codes[index] == values.size()) {
                    values.add(text.getBytes(StandardCharsets.UTF_8));
                }
            }
            return new Texts(values.toArray(byte[][]::new), codes);
        }
    }

    private final Texts texts;
    private final IntegerBuffer rowEntries = new IntegerBuffer();
    private final ByteWriter entries = new ByteWriter();

    // A sparse set: a code has an entry only if the two arrays agree, so neither needs clearing.
    private final int[] entriesByCode;
    private final int[] codesByEntry = new int[RowCodec.CHUNK_ROW_COUNT];
    private int entryCount;

    DictionaryEncoder(ParquetColumn column, Texts texts) {
        super(column, RLE_DICTIONARY);
        this.texts = texts;
        entriesByCode = new int[texts.values().length];
    }

    void addInstrument(int instrumentIndex) {
        int code = texts.codesByInstrument()[instrumentIndex];
        int entry = entriesByCode[code];
        if (entry >= entryCount || codesByEntry[entry] != code) {
            entry = entryCount++;
            entriesByCode[code] = entry;
            codesByEntry[entry] = code;
            byte[] text = texts.values()[code];
            entries.writeInt(text.length).writeRaw(text, 0, text.length);
        }
        rowEntries.addValue(entry);
    }

    void finishDictionary() {
        writeDictionaryPage(entryCount, entries);
        entries.clear();
        entryCount = 0;
    }

    @Override
    void drainValues(ByteWriter output) {
        rowEntries.writeDictionaryIndexes(entryCount, output);
    }
}
