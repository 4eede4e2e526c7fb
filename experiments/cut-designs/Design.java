import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** A position table that can be frozen. */
interface Design {
    void applyDelta(RowBatch deltas, int index);

    /** Called on the apply thread. The result reads the frozen rows in key order, on another thread, and sums them. */
    LongSupplier startCut();

    /** Copies the whole hash table at the marker. */
    final class TableCopy implements Design {
        private final HashTable table;
        private final long[] copy;

        TableCopy(SampleBook book) {
            table = new HashTable(book, 4);
            copy = table.slots.clone();
        }

        @Override
        public void applyDelta(RowBatch deltas, int index) {
            table.addDelta(table.findOffset(deltas.getKey(index)), deltas, index);
        }

        @Override
        public LongSupplier startCut() {
            System.arraycopy(table.slots, 0, copy, 0, copy.length);
            return () -> table.sumInKeyOrder(offset -> sumValues(copy, offset + 1));
        }
    }

    /** Saves a row's old value beside it on the first write after the marker. Allows one open cut. */
    final class RowEpochs implements Design {
        private static final int EPOCH = 4;
        private static final int SAVED_VALUES = 5;
        private static final int VALUE_COUNT = 3;

        private final HashTable table;
        private long epoch;

        RowEpochs(SampleBook book) {
            table = new HashTable(book, 8);
        }

        @Override
        public void applyDelta(RowBatch deltas, int index) {
            long[] slots = table.slots;
            int offset = table.findOffset(deltas.getKey(index));
            if (slots[offset + EPOCH] != epoch) {
                System.arraycopy(slots, offset + 1, slots, offset + SAVED_VALUES, VALUE_COUNT);
                VarHandle.storeStoreFence();
                slots[offset + EPOCH] = epoch;
                VarHandle.storeStoreFence();
            }
            table.addDelta(offset, deltas, index);
        }

        @Override
        public LongSupplier startCut() {
            long cutEpoch = ++epoch;
            long[] slots = table.slots;
            return () -> table.sumInKeyOrder(offset -> {
                long current = sumValues(slots, offset + 1);
                VarHandle.loadLoadFence();
                boolean isSaved = slots[offset + EPOCH] == cutEpoch;
                VarHandle.loadLoadFence();
                return isSaved ? sumValues(slots, offset + SAVED_VALUES) : current;
            });
        }
    }

    /** A hash table on the apply thread, and a sorted copy that follows it on other threads. */
    record ShadowTable(HashTable table, Design shadow) implements Design {
        @Override
        public void applyDelta(RowBatch deltas, int index) {
            table.addDelta(table.findOffset(deltas.getKey(index)), deltas, index);
            shadow.applyDelta(deltas, index);
        }

        @Override
        public LongSupplier startCut() {
            return shadow.startCut();
        }
    }

    /** The product's table. */
    record CopyOnWritePages(PositionStore store) implements Design {
        @Override
        public void applyDelta(RowBatch deltas, int index) {
            SampleBook.addDelta(store, deltas, index);
        }

        @Override
        public LongSupplier startCut() {
            CompletableFuture<PositionSnapshot> future = store.takeSnapshot();
            return () -> {
                try (PositionSnapshot snapshot = future.join()) {
                    return sumRows(snapshot);
                }
            };
        }

        private static long sumRows(PositionSnapshot snapshot) {
            RowBatch rows = new RowBatch();
            long sum = 0;
            for (long first = 0; first < snapshot.getRowCount(); first += RowCodec.CHUNK_ROW_COUNT) {
                rows.clear();
                snapshot.copyRows(
                        first, (int) Math.min(RowCodec.CHUNK_ROW_COUNT, snapshot.getRowCount() - first), rows);
                for (int row = 0; row < rows.getRowCount(); row++) {
                    sum += sumValues(rows, row);
                }
            }
            return sum;
        }
    }

    static long sumValues(RowBatch rows, int row) {
        return rows.getQuantity(row) + rows.getCashLow(row);
    }

    private static long sumValues(long[] slots, int valueOffset) {
        return slots[valueOffset] + slots[valueOffset + 1];
    }
}
