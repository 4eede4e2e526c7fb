package io.ruthven.state.history;

import io.ruthven.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The reference implementation, for tests: it keeps every record on the heap and checks the caller's obligations. */
public final class InMemoryFillHistory implements FillHistory {
    private static final long FNV_PRIME = 0x100000001B3L;

    private final List<HistoryRecord> records = new ArrayList<>();
    private final Map<ByteBuffer, HistoryRecord> recordsByKey = new ConcurrentHashMap<>();
    private final Set<Long> hashes = ConcurrentHashMap.newKeySet();
    private final Expansions expansions = new Expansions(this::openStoredCursors);
    private volatile long seed;
    private long minNextPosition;
    private int firstOpenDate = Integer.MIN_VALUE;

    @Override
    public void setHashSeed(long seed) {
        if (seed != this.seed && !hashes.isEmpty()) {
            throw new IllegalStateException("the hash seed cannot change after the first keyed record");
        }
        this.seed = seed;
    }

    @Override
    public long hashKey(byte[] key, int offset, int length) {
        long hash = seed;
        for (int i = offset; i < offset + length; i++) {
            hash = (hash ^ key[i]) * FNV_PRIME;
        }
        return hash;
    }

    @Override
    public KeyProber createProber() {
        return new Prober();
    }

    @Override
    public Executor getReadExecutor() {
        return Runnable::run;
    }

    @Override
    public void prefetch(long[] hashes, int count) {}

    @Override
    public boolean mayContain(long hash) {
        return hashes.contains(hash);
    }

    @Override
    public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length) {
        requireHash(hash, key, offset, length);
        HistoryRecord record = recordsByKey.get(ByteBuffer.wrap(key, offset, length));
        return record != null && record.getTradeDate() >= firstOpenDate ? record : null;
    }

    @Override
    public CompletableFuture<Optional<HistoryRecord>> findAsync(long hash, byte[] key, int offset, int length) {
        return CompletableFuture.completedFuture(Optional.ofNullable(find(hash, key, offset, length)));
    }

    @Override
    public @Nullable HistoryRecord findCached(long hash, byte[] key, int offset, int length) {
        return find(hash, key, offset, length);
    }

    @Override
    public CompletableFuture<?> loadIntoCache(long hash) {
        return CompletableFuture.allOf();
    }

    @Override
    public synchronized void append(
            long position,
            int tradeDate,
            long hash,
            byte[] head,
            int headOffset,
            int keyLength,
            int headLength,
            byte[] tail,
            int tailLength) {
        int valueLength = headLength - keyLength + tailLength;
        FillHistory.validateRecord(position, minNextPosition, keyLength, valueLength);
        byte[] bytes = new byte[keyLength + valueLength];
        System.arraycopy(head, headOffset, bytes, 0, headLength);
        System.arraycopy(tail, 0, bytes, headLength, tailLength);
        HistoryRecord record = new HistoryRecord().wrap(position, tradeDate, bytes, 0, keyLength, valueLength);
        if (keyLength > 0) {
            requireHash(hash, head, headOffset, keyLength);
            if (recordsByKey.putIfAbsent(ByteBuffer.wrap(bytes, 0, keyLength), record) != null) {
                throw new IllegalArgumentException("the record at position " + position + " repeats a key");
            }
            hashes.add(hash);
        }
        records.add(record);
        minNextPosition = position;
    }

    @Override
    public void appendBatch(RecordBatch records, int start, int end, long firstPosition, long timestamp) {
        byte[] tail = new ByteWriter().writeLong(timestamp).toByteArray();
        for (int index = start; index < end; index++) {
            append(
                    firstPosition + index - start,
                    records.getTradeDate(index),
                    records.getHashes()[index],
                    records.getBuffer(),
                    records.getKeyOffset(index),
                    records.getKeyLength(index),
                    records.getEndOffset(index) - records.getKeyOffset(index) - tail.length,
                    tail,
                    tail.length);
        }
    }

    @Override
    public CompletableFuture<Void> seal(long position) {
        minNextPosition = position + 1;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void closeDatesBefore(int tradeDate) {
        firstOpenDate = Math.max(firstOpenDate, tradeDate);
    }

    @Override
    public HistoryCursor openCursor(long firstPosition, long lastPosition) {
        return expansions.expandCursor(openStoredCursor(firstPosition, lastPosition), 0);
    }

    @Override
    public List<HistoryCursor> openParallelCursors(long firstPosition, long lastPosition, int instrumentId) {
        return List.of(expansions.expandCursor(openStoredCursor(firstPosition, lastPosition), instrumentId));
    }

    @Override
    public List<HistoryCursor> openStoredCursors(long firstPosition, long lastPosition) {
        return List.of(openStoredCursor(firstPosition, lastPosition));
    }

    private synchronized HistoryCursor openStoredCursor(long firstPosition, long lastPosition) {
        Iterator<HistoryRecord> range = records.stream()
                .filter(record -> record.getPosition() >= firstPosition && record.getPosition() <= lastPosition)
                .toList()
                .iterator();
        return () -> range.hasNext() ? range.next() : null;
    }

    private void requireHash(long hash, byte[] key, int offset, int length) {
        if (hash != hashKey(key, offset, length)) {
            throw new IllegalArgumentException("hash " + hash + " is not the hash of the key");
        }
    }

    private final class Prober implements KeyProber {
        @Override
        public KeyFilter probeKeys(long[] probedHashes, int count, boolean[] mayBeOld) {
            probeNewKeys(probedHashes, count, mayBeOld);
            return InMemoryFillHistory.this;
        }

        @Override
        public void probeNewKeys(long[] probedHashes, int count, boolean[] mayBeNew) {
            for (int index = 0; index < count; index++) {
                mayBeNew[index] = mayContain(probedHashes[index]);
            }
        }

        @Override
        public boolean mayContain(long hash) {
            return hashes.contains(hash);
        }

        @Override
        public boolean needsRead(long hash) {
            return false;
        }

        @Override
        public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length, int maxReadBlockCount) {
            return InMemoryFillHistory.this.find(hash, key, offset, length);
        }
    }
}
