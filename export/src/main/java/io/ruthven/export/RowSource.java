package io.ruthven.export;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowSelection;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of one export in key order. They are read block by block, so an export's memory does not grow with them. */
public abstract class RowSource {
    RowSource() {}

    /** Returns the rows of the slices of {@code cut} that {@code selection} includes. */
    public static RowSource of(Cut cut, RowSelection selection) {
        return new CutRows(cut, selection);
    }

    public static RowSource of(Cut cut) {
        return of(cut, RowSelection.ALL);
    }

    abstract long getMaxRowCount();

    /**
     * Returns a reader that appends the next rows to a block until that has the given row count, or none is left. Unless
     * {@code needsAccounts}, the block's accounts may be placeholders.
     */
    abstract ObjIntConsumer<RowBlock> openReader(boolean needsAccounts);

    /** Encodes blocks of {@code blockRowCount} rows in parallel, and writes them in order. The last ones may be empty. */
    final void processBlocks(
            int blockRowCount, boolean needsAccounts, int encoderCount, Supplier<? extends Encoder> encoderFactory)
            throws IOException {
        int capacity = (int) Math.min(blockRowCount, getMaxRowCount());
        BlockSequence blocks = new BlockSequence(openReader(needsAccounts), capacity);
        OrderedPipeline.processBlocks(
                Math.toIntExact((getMaxRowCount() + blockRowCount - 1) / blockRowCount), encoderCount, () -> {
                    Encoder encoder = encoderFactory.get();
                    return new OrderedPipeline.BlockEncoder() {
                        @Override
                        public void encodeBlock(int blockIndex) {
                            encoder.encodeBlock(blocks.takeBlock(blockIndex));
                        }

                        @Override
                        public void writeBlock() throws IOException {
                            encoder.writeBlock();
                        }
                    };
                });
    }

    /** Like {@link OrderedPipeline.BlockEncoder}. */
    interface Encoder {
        void encodeBlock(RowBlock block);

        void writeBlock() throws IOException;
    }

    /** An encoder that starts early reads the blocks of those before it, because waiting for them could exhaust the pool. */
    private static final class BlockSequence {
        private final ObjIntConsumer<RowBlock> reader;
        private final int blockRowCount;
        private final Map<Integer, RowBlock> blocksByIndex = new HashMap<>();
        private int nextIndex;
        private @Nullable RuntimeException failure;

        BlockSequence(ObjIntConsumer<RowBlock> reader, int blockRowCount) {
            this.reader = reader;
            this.blockRowCount = blockRowCount;
        }

        synchronized RowBlock takeBlock(int index) {
            while (failure == null && nextIndex <= index) {
                RowBlock block = new RowBlock(blockRowCount);
                try {
                    reader.accept(block, blockRowCount);
                } catch (RuntimeException e) {
                    failure = e;
                }
                blocksByIndex.put(nextIndex++, block);
            }
            if (failure != null) {
                throw failure;
            }
            return Objects.requireNonNull(blocksByIndex.remove(index));
        }
    }
}
