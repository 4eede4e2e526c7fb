package io.ruthven.export;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;

/** Encodes blocks in parallel and writes them in order, with a bounded number of reusable encoders. */
public final class OrderedPipeline {
    private static final int MAX_ENCODER_COUNT = 32;

    public interface BlockEncoder {
        /** Runs on the common pool. */
        void encodeBlock(int blockIndex);

        /** Runs on the calling thread, after the previous block has been written. */
        void writeBlock() throws IOException;
    }

    private OrderedPipeline() {}

    /** Returns the number of encoders that uses every processor. */
    public static int getDefaultEncoderCount() {
        return Math.min(MAX_ENCODER_COUNT, Runtime.getRuntime().availableProcessors() + 1);
    }

    public static void processBlocks(int blockCount, Supplier<BlockEncoder> encoderFactory) throws IOException {
        processBlocks(blockCount, getDefaultEncoderCount(), encoderFactory);
    }

    public static void processBlocks(int blockCount, int encoderCount, Supplier<BlockEncoder> encoderFactory)
            throws IOException {
        Queue<ForkJoinTask<BlockEncoder>> tasks = new ArrayDeque<>();
        int nextBlockIndex = 0;
        while (nextBlockIndex < Math.min(encoderCount, blockCount)) {
            tasks.add(startBlock(encoderFactory, nextBlockIndex++));
        }
        while (!tasks.isEmpty()) {
            BlockEncoder encoder = tasks.remove().join();
            encoder.writeBlock();
            if (nextBlockIndex < blockCount) {
                tasks.add(startBlock(() -> encoder, nextBlockIndex++));
            }
        }
    }

    /** A worker creates each encoder, so that the encoders' fields share no cache line. */
    private static ForkJoinTask<BlockEncoder> startBlock(Supplier<BlockEncoder> encoderSource, int blockIndex) {
        return ForkJoinTask.adapt(() -> {
                    BlockEncoder encoder = encoderSource.get();
                    encoder.encodeBlock(blockIndex);
                    return encoder;
                })
                .fork();
    }
}
