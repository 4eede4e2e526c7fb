package io.ruthven.history;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A history on an in-memory directory, and operations on any history with text as keys and values. */
final class HistoryFixture {
    final MemoryDirectory directory;
    final SeededScheduler scheduler;
    final List<HistorySegment> segments = new ArrayList<>();
    final List<String> corruptFileNames = new ArrayList<>();
    DiskFillHistory history;
    private final HistoryEnvironment environment;
    private long sealedPosition;

    HistoryFixture(long seed, HistorySettings settings) {
        directory = new MemoryDirectory(seed);
        scheduler = new SeededScheduler(seed);
        environment = new HistoryEnvironment(
                directory,
                settings,
                IoPacer.UNPACED,
                scheduler.createExecutor(),
                scheduler.createExecutor(),
                scheduler.createExecutor(),
                scheduler.createExecutor(),
                corruptFileNames::add);
        open(0);
    }

    CompletableFuture<Void> seal(long position) {
        segments.add(new HistorySegment(sealedPosition, position));
        sealedPosition = position;
        return history.seal(position);
    }

    void restart(int firstOpenDate) {
        scheduler.runUntilIdle();
        history.close();
        scheduler.runUntilIdle();
        directory.losePower();
        open(firstOpenDate);
    }

    static void append(FillHistory history, long position, int tradeDate, String key, String value) {
        byte[] head = ("." + key + value.substring(0, value.length() / 2)).getBytes(US_ASCII);
        byte[] tail = value.substring(value.length() / 2).getBytes(US_ASCII);
        long hash = history.hashKey(head, 1, key.length());
        history.append(position, tradeDate, hash, head, 1, key.length(), head.length - 1, tail, tail.length);
    }

    static Optional<String> find(FillHistory history, String key) {
        byte[] bytes = key.getBytes(US_ASCII);
        return Optional.ofNullable(history.find(history.hashKey(bytes, 0, bytes.length), bytes, 0, bytes.length))
                .map(HistoryFixture::formatRecord);
    }

    static CompletableFuture<Optional<String>> findAsync(FillHistory history, String key) {
        byte[] bytes = key.getBytes(US_ASCII);
        return history.findAsync(history.hashKey(bytes, 0, bytes.length), bytes, 0, bytes.length)
                .thenApply(record -> record.map(HistoryFixture::formatRecord));
    }

    static CompletableFuture<Optional<String>> findThroughCache(FillHistory history, String key) {
        byte[] bytes = key.getBytes(US_ASCII);
        long hash = history.hashKey(bytes, 0, bytes.length);
        return history.loadIntoCache(hash)
                .thenApply(unused -> Optional.ofNullable(history.findCached(hash, bytes, 0, bytes.length))
                        .map(HistoryFixture::formatRecord));
    }

    /** Also checks that parallel cursors return the same records. */
    static List<String> readRange(FillHistory history, long firstPosition, long lastPosition) {
        List<String> records = readRecords(history.openCursor(firstPosition, lastPosition));
        assertThat(history.openParallelCursors(firstPosition, lastPosition).stream()
                        .flatMap(cursor -> readRecords(cursor).stream())
                        .toList())
                .isEqualTo(records);
        return records;
    }

    private static List<String> readRecords(HistoryCursor cursor) {
        List<String> records = new ArrayList<>();
        for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            records.add(formatRecord(record));
        }
        return records;
    }

    static String formatRecord(HistoryRecord record) {
        return record.getPosition() + " " + record.getTradeDate() + " "
                + new String(record.getBuffer(), record.getKeyOffset(), record.getKeyLength(), US_ASCII) + "="
                + new String(record.getBuffer(), record.getValueOffset(), record.getValueLength(), US_ASCII);
    }

    private void open(int firstOpenDate) {
        history = DiskFillHistory.create(environment);
        history.setHashSeed(42);
        history.closeDatesBefore(firstOpenDate);
        CompletableFuture<Void> loaded = history.load(segments, Map.of(), sealedPosition);
        scheduler.runUntilIdle();
        assertThat(loaded).isCompleted();
        if (history.isBacklogged()) {
            // As a replica does after a report of a corrupt index file.
            String name = corruptFileNames.remove(corruptFileNames.size() - 1);
            assertThat(name).startsWith("index/");
            history.close();
            directory.deleteFile(name);
            open(firstOpenDate);
        }
    }
}
