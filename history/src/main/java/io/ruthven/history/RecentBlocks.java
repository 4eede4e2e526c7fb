package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The newest blocks, in a ring of large buffers that serves as both write buffer and cache. The owner extends it; any
 * thread may copy from it without a lock.
 */
final class RecentBlocks {
    private record Window(long firstBlock, byte[][] buffers) {}

    private final int bufferBytes;
    private final int blocksPerBuffer;
    private final long maxBufferCount;
    private final Executor allocator;
    private final AtomicReference<byte[]> spareBuffer = new AtomicReference<>();
    private volatile Window window;

    RecentBlocks(HistorySettings settings, Executor allocator) {
        this.bufferBytes = settings.bufferBytes();
        this.blocksPerBuffer = bufferBytes / BLOCK_BYTES;
        this.maxBufferCount = settings.cacheBytes() / bufferBytes;
        this.allocator = allocator;
        this.window = new Window(0, new byte[][] {new byte[bufferBytes]});
        spareBuffer.set(new byte[bufferBytes]);
    }

    /** Renumbers the ring while it is still empty. */
    void startAt(long firstBlock) {
        byte[][] buffers = window.buffers();
        window = new Window(firstBlock, buffers);
    }

    long getFirstBlock() {
        return window.firstBlock();
    }

    boolean containsBlock(long block) {
        return block >= window.firstBlock();
    }

    /** Returns the buffer of a contained block, to the owner. */
    byte[] getBuffer(long block) {
        return window.buffers()[(int) ((block - window.firstBlock()) / blocksPerBuffer)];
    }

    int getOffset(long block) {
        return Math.floorMod(block - window.firstBlock(), blocksPerBuffer) * BLOCK_BYTES;
    }

    /** Adds a buffer. At the size limit it evicts the oldest ones, provided that they end by {@code writtenEndBlock}. */
    void addBuffer(long writtenEndBlock) {
        Window current = window;
        int bufferCount = current.buffers().length;
        long writtenBufferCount = (writtenEndBlock - current.firstBlock()) / blocksPerBuffer;
        int evictedCount = (int) Math.max(0, Math.min(bufferCount + 1 - maxBufferCount, writtenBufferCount));
        byte[][] buffers = Arrays.copyOfRange(current.buffers(), evictedCount, bufferCount + 1);
        buffers[buffers.length - 1] = evictedCount > 0 ? current.buffers()[0] : takeSpareBuffer();
        window = new Window(current.firstBlock() + (long) evictedCount * blocksPerBuffer, buffers);
        VarHandle.storeStoreFence();
    }

    /** Copies up to {@code maxBlockCount} blocks and returns their number, which is 0 if the first is not cached. */
    int copyBlocks(long firstBlock, int maxBlockCount, byte[] target) {
        Window snapshot = window;
        if (firstBlock < snapshot.firstBlock()) {
            return 0;
        }
        byte[] buffer = snapshot.buffers()[(int) ((firstBlock - snapshot.firstBlock()) / blocksPerBuffer)];
        int offset = getOffset(firstBlock);
        int blockCount = Math.min(maxBlockCount, (bufferBytes - offset) / BLOCK_BYTES);
        System.arraycopy(buffer, offset, target, 0, blockCount * BLOCK_BYTES);
        // As in a seqlock: the owner evicts a buffer before it overwrites it, so the copy is valid if it is still here.
        VarHandle.loadLoadFence();
        return containsBlock(firstBlock) ? blockCount : 0;
    }

    private byte[] takeSpareBuffer() {
        byte[] buffer = spareBuffer.getAndSet(null);
        if (buffer == null) {
            return new byte[bufferBytes];
        }
        allocator.execute(() -> spareBuffer.set(new byte[bufferBytes]));
        return buffer;
    }
}
