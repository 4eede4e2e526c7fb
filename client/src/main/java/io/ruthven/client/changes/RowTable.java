package io.ruthven.client.changes;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.wire.PositionRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The rows of a live book, in sorted pages of primitives. Any number of threads may read it while none writes.
 *
 * <p>The stream carries no reference data, so the row of an instrument that is newer than the last cut has the scales
 * that its amounts need, until {@link #setInstruments} supplies the instrument's own.
 */
final class RowTable {
    private static final int PAGE_ROW_COUNT = 256;
    private static final int TYPICAL_ROW_BYTES = 12;

    private static final int KEY = 0;
    private static final int QUANTITY = 1;
    private static final int CASH_HIGH = 2;
    private static final int CASH_LOW = 3;
    private static final int SCALES = 4;
    private static final int FIELD_COUNT = 5;

    private static final class Page {
        final long[] fields = new long[PAGE_ROW_COUNT * FIELD_COUNT];
        int length;

        /** Returns the offset of the first row whose key is at least {@code key}. */
        int findOffset(long key) {
            int low = 0;
            int high = length / FIELD_COUNT;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (fields[middle * FIELD_COUNT + KEY] < key) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low * FIELD_COUNT;
        }

        void moveTail(int fromOffset, int toOffset) {
            System.arraycopy(fields, fromOffset, fields, toOffset, length - fromOffset);
            length += toOffset - fromOffset;
        }

        BigDecimal getQuantity(int offset) {
            return BigDecimal.valueOf(fields[offset + QUANTITY], getQuantityScale(fields[offset + SCALES]));
        }

        /** May keep trailing zeros, because removing them costs a division each. */
        BigDecimal getCash(int offset) {
            long low = fields[offset + CASH_LOW];
            if (fields[offset + CASH_HIGH] == low >> 63) {
                return BigDecimal.valueOf(low, getCashScale(fields[offset + SCALES]));
            }
            return new Int128(fields[offset + CASH_HIGH], fields[offset + CASH_LOW])
                    .toBigDecimal(getCashScale(fields[offset + SCALES]));
        }

        void setAmounts(int offset, BigDecimal quantity, BigDecimal cash, long minScales) {
            int quantityScale = computeScale(quantity, getQuantityScale(minScales));
            int cashScale = computeScale(cash, getCashScale(minScales));
            setFields(
                    offset,
                    quantity.movePointRight(quantityScale).longValueExact(),
                    Int128.valueOf(cash.setScale(cashScale).unscaledValue()),
                    packScales(quantityScale, cashScale));
        }

        void setFields(int offset, long quantity, Int128 cash, long scales) {
            fields[offset + QUANTITY] = quantity;
            fields[offset + CASH_HIGH] = cash.high();
            fields[offset + CASH_LOW] = cash.low();
            fields[offset + SCALES] = scales;
        }
    }

    /** By the lowest key that a page may hold. Only the first page can be empty. */
    private final NavigableMap<Long, Page> pages = new TreeMap<>(Map.of(0L, new Page()));

    private final Map<Integer, Long> scalesByInstrumentId = new HashMap<>();

    RowTable(Cut cut) {
        setInstruments(cut.decodeInstruments());
        Page page = findPage(0).getValue();
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); page.length += FIELD_COUNT) {
            // The spare capacity keeps the first new rows from splitting every page.
            if (page.length >= page.fields.length * 7 / 8) {
                page = new Page();
                pages.put(cursor.getKey(), page);
            }
            page.fields[page.length + KEY] = cursor.getKey();
            page.setFields(page.length, cursor.getQuantity(), cursor.getCash(), getScales(cursor.getKey()));
        }
    }

    /** Converts every row to the scales of its instrument. */
    void setInstruments(List<Instrument> instruments) {
        scalesByInstrumentId.clear();
        instruments.forEach(instrument -> scalesByInstrumentId.put(
                instrument.id(), packScales(instrument.quantityScale(), instrument.getCashScale())));
        for (Page page : pages.values()) {
            for (int offset = 0; offset < page.length; offset += FIELD_COUNT) {
                long scales = getScales(page.fields[offset + KEY]);
                if (scales != page.fields[offset + SCALES]) {
                    page.setAmounts(offset, page.getQuantity(offset), page.getCash(offset), scales);
                }
            }
        }
    }

    void applyChange(RowChange change) {
        long key = RowKey.pack(change.accountId(), change.instrumentId());
        Map.Entry<Long, Page> entry = findPage(key);
        Page page = entry.getValue();
        int offset = page.findOffset(key);
        if (offset == page.length || page.fields[offset + KEY] != key) {
            page.moveTail(offset, offset + FIELD_COUNT);
            page.fields[offset + KEY] = key;
            page.setFields(offset, 0, Int128.ZERO, getScales(key));
        }
        if (change.removed()) {
            page.moveTail(offset + FIELD_COUNT, offset);
        } else {
            page.setAmounts(
                    offset,
                    page.getQuantity(offset).add(change.quantity()),
                    page.getCash(offset).add(change.cash()),
                    page.fields[offset + SCALES]);
        }
        if (page.length == page.fields.length) {
            splitPage(page);
        } else if (page.length == 0 && entry.getKey() != 0) {
            pages.remove(entry.getKey());
        }
    }

    /** Visits the rows of an inclusive range of keys, in key order. */
    void forEachRow(long firstKey, long lastKey, Consumer<PositionRow> consumer) {
        for (Page page :
                pages.subMap(findPage(firstKey).getKey(), true, lastKey, true).values()) {
            for (int offset = page.findOffset(firstKey);
                    offset < page.length && page.fields[offset + KEY] <= lastKey;
                    offset += FIELD_COUNT) {
                long key = page.fields[offset + KEY];
                consumer.accept(new PositionRow(
                        RowKey.getAccountId(key),
                        RowKey.getInstrumentId(key),
                        Decimals.normalize(page.getQuantity(offset)),
                        Decimals.normalize(page.getCash(offset))));
            }
        }
    }

    /** Returns one task for each chunk of the cut format. They may run in parallel. */
    List<Supplier<CutPart>> createRenderTasks() {
        long rowCount = pages.values().stream()
                .mapToLong(page -> page.length / FIELD_COUNT)
                .sum();
        List<Supplier<CutPart>> tasks = new ArrayList<>();
        int offset = 0;
        for (Page page : pages.values()) {
            if (offset < page.length) {
                long firstKey = page.fields[offset + KEY];
                int chunkRowCount = CutSection.ROWS.countEntries(tasks.size(), rowCount);
                tasks.add(() -> renderChunk(firstKey, chunkRowCount));
                offset += chunkRowCount * FIELD_COUNT;
            }
            offset -= page.length;
        }
        return tasks;
    }

    private CutPart renderChunk(long firstKey, int rowCount) {
        ByteWriter writer = new ByteWriter(rowCount * TYPICAL_ROW_BYTES);
        CutSection.ROWS.writePrefix(writer, rowCount);
        ChunkWriter chunk = new ChunkWriter(writer, rowCount);
        long previousKey = 0;
        int remainingCount = rowCount;
        for (Page page : pages.tailMap(findPage(firstKey).getKey()).values()) {
            long[] fields = page.fields;
            for (int offset = page.findOffset(firstKey);
                    offset < page.length && remainingCount > 0;
                    offset += FIELD_COUNT) {
                chunk.encodeRow(
                        previousKey,
                        fields[offset + KEY],
                        fields[offset + QUANTITY],
                        fields[offset + CASH_HIGH],
                        fields[offset + CASH_LOW]);
                previousKey = fields[offset + KEY];
                remainingCount--;
            }
            if (remainingCount == 0) {
                break;
            }
        }
        return CutPart.of(writer.toByteArray());
    }

    private Map.Entry<Long, Page> findPage(long key) {
        return Objects.requireNonNull(pages.floorEntry(key));
    }

    private void splitPage(Page lower) {
        Page upper = new Page();
        lower.length /= 2;
        upper.length = lower.length;
        System.arraycopy(lower.fields, lower.length, upper.fields, 0, upper.length);
        pages.put(upper.fields[KEY], upper);
    }

    private long getScales(long key) {
        return scalesByInstrumentId.getOrDefault(RowKey.getInstrumentId(key), 0L);
    }

    private static int computeScale(BigDecimal amount, int minScale) {
        return amount.scale() <= minScale
                ? minScale
                : Math.max(minScale, amount.stripTrailingZeros().scale());
    }

    private static long packScales(int quantityScale, int cashScale) {
        return (long) quantityScale << Integer.SIZE | cashScale;
    }

    private static int getQuantityScale(long scales) {
        return (int) (scales >>> Integer.SIZE);
    }

    private static int getCashScale(long scales) {
        return (int) scales;
    }
}
