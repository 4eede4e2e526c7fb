package io.ruthven.client.changes;

import io.ruthven.client.changes.RowPage.Amounts;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.wire.PositionRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The rows of a live book, in sorted pages. Any number of threads may read it while none writes.
 *
 * <p>The stream carries no reference data, so the row of an instrument that is newer than the last cut has the scales
 * that its amounts need, until {@link #setInstruments} supplies the instrument's own.
 */
final class RowTable {
    private static final Amounts UNKNOWN_ZERO = new Amounts(0, 0, 0, 0, 0);

    private static final int GROUP_SIZE = 64;

    /** In key order. Only the first page can be empty. */
    private final List<RowPage> pages = new ArrayList<>(List.of(new RowPage()));

    /** The lowest key that each page may hold. */
    private long[] lowerBounds = {0};

    /** An empty row of each instrument, which has the instrument's scales. */
    private final Map<Integer, Amounts> zerosByInstrumentId = new HashMap<>();

    /** The sums that exceed a row. The cluster checks only the net change of an event, so its other changes restore the range. */
    private final Map<Long, PositionRow> overflowingRows = new HashMap<>();

    /** Each render task borrows one buffer, which stays in the processor's cache. */
    private final Queue<ByteWriter> idleWriters = new ConcurrentLinkedQueue<>();

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    RowTable(Cut cut) {
        setInstruments(cut.decodeInstruments());
        RowPage page = pages.get(0);
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); ) {
            // The spare capacity keeps the first new rows from splitting every page.
            if (page.getRowCount() >= RowPage.ROW_CAPACITY * 7 / 8) {
                page = new RowPage();
                insertPage(pages.size(), cursor.getKey(), page);
            }
            Amounts zero = getZero(cursor.getKey());
            Int128 cash = cursor.getCash();
            page.insertRow(
                    page.getRowCount(),
                    cursor.getKey(),
                    new Amounts(cursor.getQuantity(), cash.high(), cash.low(), zero.quantityScale(), zero.cashScale()));
        }
    }

    /** Converts every row to the scales of its instrument. */
    void setInstruments(List<Instrument> instruments) {
        zerosByInstrumentId.clear();
        instruments.forEach(instrument -> zerosByInstrumentId.put(
                instrument.id(), new Amounts(0, 0, 0, instrument.quantityScale(), instrument.getCashScale())));
        for (RowPage page : pages) {
            for (int slot = 0; slot < page.getRowCount(); slot++) {
                Amounts zero = getZero(page.getKey(slot));
                if (!page.hasScales(slot, zero)) {
                    Amounts amounts = page.getAmounts(slot);
                    page.setAmounts(slot, toAmounts(getQuantity(amounts), getCash(amounts), zero));
                }
            }
        }
    }

    void applyEvents(List<ChangeEvent> events) {
        List<RowChange> changes = new ArrayList<>(events.size());
        events.forEach(event -> event.changes().forEach(changes::add));
        for (int start = 0; start < changes.size(); start += GROUP_SIZE) {
            List<RowChange> group = changes.subList(start, Math.min(changes.size(), start + GROUP_SIZE));
            prefetchRows(group);
            group.forEach(this::applyChange);
        }
        if (!overflowingRows.isEmpty()) {
            throw new ArithmeticException(
                    "rows exceed 64 bits of quantity or 128 bits of cash: " + overflowingRows.values());
        }
    }

    /** Runs each step of the search for all rows before the next step, so that their cache misses overlap. */
    private void prefetchRows(List<RowChange> group) {
        long[] keys = new long[group.size()];
        RowPage[] groupPages = new RowPage[keys.length];
        int[] slots = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            keys[index] =
                    RowKey.pack(group.get(index).accountId(), group.get(index).instrumentId());
            groupPages[index] = pages.get(findPageIndex(keys[index]));
        }
        for (int step = RowPage.ROW_CAPACITY / 2; step > 0; step /= 2) {
            for (int index = 0; index < keys.length; index++) {
                slots[index] = groupPages[index].advanceSearch(keys[index], slots[index], step);
            }
        }
        for (int index = 0; index < keys.length; index++) {
            prefetchSum += groupPages[index].touchRow(slots[index]);
        }
    }

    private void applyChange(RowChange change) {
        long key = RowKey.pack(change.accountId(), change.instrumentId());
        int pageIndex = findPageIndex(key);
        RowPage page = pages.get(pageIndex);
        int slot = page.findSlot(key);
        if (slot == page.getRowCount() || page.getKey(slot) != key) {
            page.insertRow(slot, key, getZero(key));
        }
        PositionRow sum = overflowingRows.isEmpty() ? null : overflowingRows.remove(key);
        if (change.removed()) {
            page.removeRow(slot);
        } else {
            Amounts old = page.getAmounts(slot);
            BigDecimal quantity = (sum == null ? getQuantity(old) : sum.quantity()).add(change.quantity());
            BigDecimal cash = (sum == null ? getCash(old) : sum.cash()).add(change.cash());
            try {
                page.setAmounts(slot, toAmounts(quantity, cash, old));
            } catch (ArithmeticException e) {
                overflowingRows.put(key, new PositionRow(change.accountId(), change.instrumentId(), quantity, cash));
            }
        }
        if (page.getRowCount() == RowPage.ROW_CAPACITY) {
            RowPage upper = page.split();
            insertPage(pageIndex + 1, upper.getKey(0), upper);
        } else if (page.getRowCount() == 0 && pageIndex > 0) {
            pages.remove(pageIndex);
            System.arraycopy(lowerBounds, pageIndex + 1, lowerBounds, pageIndex, pages.size() - pageIndex);
        }
    }

    /** Visits the rows of an inclusive range of keys, in key order. */
    void forEachRow(long firstKey, long lastKey, Consumer<PositionRow> consumer) {
        for (RowPage page : pages.subList(findPageIndex(firstKey), findPageIndex(lastKey) + 1)) {
            for (int slot = page.findSlot(firstKey);
                    slot < page.getRowCount() && page.getKey(slot) <= lastKey;
                    slot++) {
                Amounts amounts = page.getAmounts(slot);
                consumer.accept(new PositionRow(
                        RowKey.getAccountId(page.getKey(slot)),
                        RowKey.getInstrumentId(page.getKey(slot)),
                        Decimals.normalize(getQuantity(amounts)),
                        Decimals.normalize(getCash(amounts))));
            }
        }
    }

    /** Returns one task for each chunk of the cut format, which stores it in {@code pool}. They may run in parallel. */
    List<Supplier<CutPart>> createRenderTasks(PartPool pool) {
        List<Supplier<CutPart>> tasks = new ArrayList<>();
        int slot = 0;
        for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
            int rowCount = pages.get(pageIndex).getRowCount();
            if (slot < rowCount) {
                int firstPageIndex = pageIndex;
                int firstSlot = slot;
                tasks.add(() -> renderChunk(firstPageIndex, firstSlot, pool));
                slot += RowCodec.CHUNK_ROW_COUNT;
            }
            slot -= rowCount;
        }
        return tasks;
    }

    private CutPart renderChunk(int firstPageIndex, int firstSlot, PartPool pool) {
        int rowCount = countChunkRows(firstPageIndex, firstSlot);
        ByteWriter writer = Objects.requireNonNullElseGet(idleWriters.poll(), ByteWriter::new);
        writer.clear();
        CutSection.ROWS.writePrefix(writer, rowCount);
        ChunkWriter chunk = new ChunkWriter(writer, rowCount);
        long previousKey = 0;
        for (int pageIndex = firstPageIndex, remainingCount = rowCount; remainingCount > 0; pageIndex++) {
            RowPage page = pages.get(pageIndex);
            int startSlot = pageIndex == firstPageIndex ? firstSlot : 0;
            int endSlot = Math.min(page.getRowCount(), startSlot + remainingCount);
            page.writeRows(startSlot, endSlot, previousKey, chunk);
            previousKey = page.getKey(endSlot - 1);
            remainingCount -= endSlot - startSlot;
        }
        CutPart part = pool.copyPart(writer.getArray(), 0, writer.getLength());
        idleWriters.add(writer);
        return part;
    }

    private int countChunkRows(int firstPageIndex, int firstSlot) {
        int rowCount = -firstSlot;
        for (int index = firstPageIndex; index < pages.size() && rowCount < RowCodec.CHUNK_ROW_COUNT; index++) {
            rowCount += pages.get(index).getRowCount();
        }
        return Math.min(rowCount, RowCodec.CHUNK_ROW_COUNT);
    }

    private int findPageIndex(long key) {
        int index = 0;
        for (int count = pages.size(); count > 1; count -= count / 2) {
            index += (count / 2) & ~(int) ((key - lowerBounds[index + count / 2]) >> 63);
        }
        return index;
    }

    private void insertPage(int index, long lowerBound, RowPage page) {
        if (pages.size() == lowerBounds.length) {
            lowerBounds = Arrays.copyOf(lowerBounds, 2 * pages.size());
        }
        System.arraycopy(lowerBounds, index, lowerBounds, index + 1, pages.size() - index);
        lowerBounds[index] = lowerBound;
        pages.add(index, page);
    }

    private Amounts getZero(long key) {
        return zerosByInstrumentId.getOrDefault(RowKey.getInstrumentId(key), UNKNOWN_ZERO);
    }

    private static BigDecimal getQuantity(Amounts amounts) {
        return BigDecimal.valueOf(amounts.quantity(), amounts.quantityScale());
    }

    /** May keep trailing zeros, because removing them costs a division each. */
    private static BigDecimal getCash(Amounts amounts) {
        return amounts.cashHigh() == amounts.cashLow() >> 63
                ? BigDecimal.valueOf(amounts.cashLow(), amounts.cashScale())
                : new Int128(amounts.cashHigh(), amounts.cashLow()).toBigDecimal(amounts.cashScale());
    }

    /** Prefers the scales of {@code template}. They may be too large, because those of an instrument without rows can change. */
    private static Amounts toAmounts(BigDecimal quantity, BigDecimal cash, Amounts template) {
        try {
            return scaleAmounts(quantity, cash, template);
        } catch (ArithmeticException e) {
            return scaleAmounts(quantity, cash, UNKNOWN_ZERO);
        }
    }

    /** The result has at least the scales of {@code template}. */
    private static Amounts scaleAmounts(BigDecimal quantity, BigDecimal cash, Amounts template) {
        int quantityScale = computeScale(quantity, template.quantityScale());
        int cashScale = computeScale(cash, template.cashScale());
        Int128 unscaledCash = Int128.valueOf(cash.setScale(cashScale).unscaledValue());
        return new Amounts(
                quantity.movePointRight(quantityScale).longValueExact(),
                unscaledCash.high(),
                unscaledCash.low(),
                quantityScale,
                cashScale);
    }

    private static int computeScale(BigDecimal amount, int minScale) {
        return amount.scale() <= minScale
                ? minScale
                : Math.max(minScale, amount.stripTrailingZeros().scale());
    }
}
