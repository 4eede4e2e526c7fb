package io.ruthven.storage.log;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;

/** A log in memory whose threads are queues that the test runs. */
final class LogFixture {
    final MemoryDirectory directory;
    final List<Queue<Runnable>> queues =
            List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    final List<CheckpointMetadata> checkpoints = new ArrayList<>();
    SegmentedLog log;

    LogFixture(MemoryDirectory directory) {
        this.directory = directory;
        reopenLog();
    }

    /** Returns a log with a hard state and one synced batch for each of {@code entryCount} entries. */
    static LogFixture createWithEntries(long seed, int entryCount) {
        LogFixture fixture = new LogFixture(new MemoryDirectory(seed));
        fixture.log.saveHardState(createHardState(1));
        fixture.appendDurably(entryCount);
        return fixture;
    }

    static HardState createHardState(long term) {
        return new HardState(1, List.of(1, 2, 3), new UUID(1, 2), term, null, false);
    }

    static LogEntry createEntry(long index, long term, int length) {
        byte[] payload = new byte[length];
        new SplittableRandom(index * 31 + term).nextBytes(payload);
        return new LogEntry(index, term, EntryType.COMMAND, payload);
    }

    static String describeEntry(LogEntry entry) {
        return entry.index() + "/" + entry.term() + "/" + Arrays.hashCode(entry.payload());
    }

    void reopenLog() {
        queues.forEach(Queue::clear);
        LogExecutors executors =
                new LogExecutors(queues.get(0)::add, queues.get(1)::add, queues.get(2)::add, queues.get(3)::add);
        log = SegmentedLog.open(directory, LogSettings.TINY, executors, IoPacer.UNPACED, checkpoints::stream);
    }

    void appendDurably(int entryCount) {
        runAllTasks();
        for (int i = 0; i < entryCount; i++) {
            log.append(createEntry(log.getLastIndex() + 1, 1, 100));
            runAllTasks();
        }
    }

    void runTask(int queueIndex) {
        Runnable task = queues.get(queueIndex).poll();
        if (task != null) {
            task.run();
        }
    }

    void runAllTasks() {
        while (!queues.stream().allMatch(Queue::isEmpty)) {
            for (int i = 0; i < queues.size(); i++) {
                runTask(i);
            }
        }
    }

    /** Runs only the reader and the sequencer, so pending writes stay pending. */
    List<String> readAllEntries() {
        List<String> entries = new ArrayList<>();
        while (log.getBaseIndex() + entries.size() < log.getLastIndex()) {
            log.getEntries(log.getBaseIndex() + entries.size() + 1, Long.MAX_VALUE, 5000)
                    .forEach(entry -> entries.add(describeEntry(entry)));
            runTask(2);
            runTask(0);
        }
        return entries;
    }
}
