package io.ruthven.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Losses at the end of the log, which no later batch reveals. */
class LogTailLossTest {
    private static final HardState HARD_STATE = new HardState(1, List.of(1, 2, 3), new UUID(1, 1), 1, null, false);

    private final MemoryDirectory directory = new MemoryDirectory(0);

    @BeforeEach
    void writeTwoBatches() {
        SegmentedLog log = openLog(directory);
        log.saveHardState(HARD_STATE);
        log.append(new LogEntry(1, 1, EntryType.COMMAND, new byte[8]));
        log.append(new LogEntry(2, 1, EntryType.COMMAND, new byte[8]));
        assertThat(new LogReader(directory).getCorruption()).isNull();
    }

    @Test
    void reportsDeletedNewestSegmentAsDamage() {
        directory.deleteFile("log/000000000000000001");
        assertDamaged(directory);
    }

    @Test
    void reportsEmptiedNewestSegmentAsDamage() {
        directory.openFile("log/000000000000000001").truncate(0);
        assertDamaged(directory);
    }

    @Test
    void reportsUnreadableLastBatchAsDamage() {
        assertDamaged(createProxy(DataDirectory.class, (proxy, method, arguments) -> {
            Object result = method.invoke(directory, arguments);
            return result instanceof DataFile file && arguments[0].equals("log/000000000000000001")
                    ? failReadsAfterFirstBlock(file)
                    : result;
        }));
    }

    @Test
    void reportsShortenedNewestSegmentAsDamage() {
        directory.openFile("log/000000000000000001").truncate(DataFile.BLOCK_BYTES);
        assertDamaged(directory);
    }

    @Test
    void reportsShortenedSegmentThatWasNotZeroFilledAsDamage() {
        MemoryDirectory disk = new MemoryDirectory(1);
        SegmentedLog log = openLog(disk);
        disk.openFile("log/000000000000000001").truncate(0);
        log.saveHardState(HARD_STATE);
        log.append(new LogEntry(1, 1, EntryType.COMMAND, new byte[8]));
        log.append(new LogEntry(2, 1, EntryType.COMMAND, new byte[8]));
        assertThat(new LogReader(disk).getLastIndex()).isEqualTo(2);

        disk.openFile("log/000000000000000001").truncate(DataFile.BLOCK_BYTES);

        assertDamaged(disk);
    }

    @Test
    void reportsZeroedLastBatchAsDamageOnceItsEndIsRecorded() {
        openLog(directory).recordDurableEnd();
        directory.replaceBlock("log/000000000000000001", 1, new byte[DataFile.BLOCK_BYTES]);

        assertDamaged(directory);
    }

    @Test
    void keepsTheEvidenceOfACorruptLastBatchUntilItIsCleared() {
        assertThat(new LogReader(directory).describePossibleLoss()).isNull();
        directory.flipBit("log/000000000000000001", DataFile.BLOCK_BYTES * Byte.SIZE + 400);
        assertThat(new LogReader(directory).describePossibleLoss()).contains("torn or corrupt");

        openLog(directory).append(new LogEntry(2, 1, EntryType.COMMAND, new byte[8]));
        assertThat(new LogReader(directory).describePossibleLoss()).contains("torn or corrupt");

        openLog(directory).clearDroppedBatch();
        assertThat(openLog(directory).hasDroppedBatch()).isFalse();
    }

    @Test
    void scrubFindsAnUnreadableBlockAfterTheLastBatch() {
        MemoryDirectory disk = new MemoryDirectory(1);
        SegmentedLog log = openLog(disk);
        log.append(new LogEntry(1, 1, EntryType.COMMAND, new byte[8]));
        assertThat(log.scrubEntries(IoPacer.UNPACED)).isTrue();

        disk.replaceBlock("log/000000000000000001", 1, null);

        assertThat(log.scrubEntries(IoPacer.UNPACED)).isFalse();
    }

    private static DataFile failReadsAfterFirstBlock(DataFile file) {
        return createProxy(DataFile.class, (proxy, method, arguments) -> {
            if (method.getName().equals("read") && (long) arguments[0] + (int) arguments[3] > DataFile.BLOCK_BYTES) {
                throw new CorruptFileException("segment", "has an unreadable sector");
            }
            return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : method.invoke(file, arguments);
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static void assertDamaged(DataDirectory disk) {
        assertThat(new LogReader(disk).getCorruption()).isNotNull();
        assertThat(openLog(disk).getHardState()).isEqualTo(HARD_STATE.withDamaged(true));
    }

    private static SegmentedLog openLog(DataDirectory disk) {
        Executor inline = Runnable::run;
        return SegmentedLog.open(
                disk, LogSettings.TINY, new LogExecutors(inline, inline, inline, inline), IoPacer.UNPACED);
    }
}
