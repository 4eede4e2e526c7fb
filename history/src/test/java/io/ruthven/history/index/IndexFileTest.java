package io.ruthven.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexFileTest {
    private static final String FILE_NAME = "index/1";
    private static final SealedFileInfo HISTORY = new SealedFileInfo("history/1", 0, 7);

    private final MemoryDirectory directory = new MemoryDirectory(1);
    private final Map<Long, List<Long>> expectedBlocksByHash = new HashMap<>();

    /** The more entries a run has, the smaller their differences. A limit of 0 loads no block fields. */
    @ParameterizedTest
    @CsvSource({"40, 6, 0", "40, 6, 1000", "20000, 5, 0", "20000, 5, 100000", "1500000, 4, 0", "1500000, 4, 2000000"})
    void aLoadedIndexFindsTheBlocksOfEachHash(int hashCount, int expectedFingerprintBytes, long maxBlockPointerCount) {
        Run run = writeFile(fillMemtable(hashCount));
        FingerprintIndex index = loadIndex(new IndexSettings(64, 1 << 15, maxBlockPointerCount));

        assertThat(run.stored().getFingerprints().valueBytes()).isEqualTo(expectedFingerprintBytes);
        expectedBlocksByHash.forEach((hash, expectedBlocks) -> {
            assertThat(findBlocks(index, hash)).isEqualTo(expectedBlocks);
            assertThat(findBlocks(index, hash ^ Long.MIN_VALUE)).isEmpty();
        });
    }

    @Test
    void rebuildsAFileThatHasTheCounterRangesOfTheFirstRelease() {
        ByteWriter header = new ByteWriter()
                .writeByte(IndexFileWriter.RUN_HEADER)
                .writeLong(0)
                .writeInt(1)
                .writeInt(0)
                .writeByte(1)
                .writeInt(1)
                .writeInt(1);
        ByteWriter range = new ByteWriter().writeLong(1).writeLong(20);
        ByteWriter dates = new ByteWriter().writeInt(1);
        ByteWriter trailer = new ByteWriter().writeByte(IndexFileWriter.TRAILER).writeLong(HISTORY.checksum());
        SealedFileWriter file = new SealedFileWriter(directory, "scratch/index", IoPacer.UNPACED);
        List.of(header, range, dates, trailer)
                .forEach(block -> file.appendBlock(block.getArray(), 0, block.getLength()));
        file.seal(FILE_NAME);
        IndexSettings settings = new IndexSettings(64, 1 << 15, 1000);

        createLoader(settings)
                .repairFiles((name, sink) -> sink.onBlock(0, new long[] {Long.MAX_VALUE}, new int[] {1}, 1))
                .join();

        assertThat(findBlocks(loadIndex(settings), Long.MAX_VALUE)).containsExactly(0L);
    }

    /** Samples up to 20,000 hashes. Each has three entries, so that equal fingerprints span file blocks. */
    private Memtable fillMemtable(int hashCount) {
        Memtable memtable = new Memtable(1 << 22);
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < hashCount; i++) {
            long hash = random.nextLong();
            long block = i / 30;
            boolean isSampled = i % Math.max(1, hashCount / 20_000) == 0;
            for (int copy = 0; copy < (isSampled ? 3 : 1); copy++) {
                memtable.addEntry(hash, block, 1);
                if (isSampled) {
                    expectedBlocksByHash
                            .computeIfAbsent(hash, key -> new ArrayList<>())
                            .add(block);
                }
            }
        }
        return memtable;
    }

    private Run writeFile(Memtable memtable) {
        try (IndexFileWriter writer = createWriter()) {
            Run run = writer.writeRun(memtable);
            writer.seal(FILE_NAME, HISTORY.checksum());
            return run;
        }
    }

    private IndexFileWriter createWriter() {
        return new IndexFileWriter(directory, "scratch/index", IoPacer.UNPACED, 0);
    }

    private IndexLoader createLoader(IndexSettings settings) {
        return new IndexLoader(directory, settings, List.of(new IndexedSegment(HISTORY, FILE_NAME, 0)), Runnable::run);
    }

    private FingerprintIndex loadIndex(IndexSettings settings) {
        FingerprintIndex index =
                new FingerprintIndex(settings, Runnable::run, Runnable::run, Runnable::run, this::createWriter);
        createLoader(settings).loadInto(index, Runnable::run).join();
        return index;
    }

    private List<Long> findBlocks(FingerprintIndex index, long hash) {
        return Arrays.stream(IndexFixture.findBlocks(index, hash, directory, FILE_NAME))
                .boxed()
                .toList();
    }
}
