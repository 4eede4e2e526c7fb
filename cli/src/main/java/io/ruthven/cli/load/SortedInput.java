package io.ruthven.cli.load;

import io.ruthven.cli.load.sort.RecordSorter;
import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.slice.Slices;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checked rows of one or more files in key order, in bounded memory. Lines are numbered through all files. A
 * record's value is its line number, and then what the {@link Encoder} wrote.
 */
final class SortedInput implements SegmentReader, Closeable {
    private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

    /** Each thread has a run and its batches. At full size a run holds a bucket of 500 million positions. */
    private static final long MAX_RUN_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / (4L * (THREAD_COUNT + 1)));

    /** Turns the command of a row into a record. Thread-safe. */
    interface Encoder {
        /** Returns a number below {@link Slices#BUCKET_COUNT}, or a negative one to omit the row. */
        int getPartition(Command command);

        long getKey(Command command);

        void encodeValue(Command command, ByteWriter value);

        /** Returns whether a row may have the key of an earlier one, given what {@link #encodeValue} wrote for both. */
        boolean mayRepeat(byte[] firstValue, byte[] value);
    }

    /** Two rows with one key. */
    record Repeat(long firstLineNumber, long lineNumber) {}

    private final class Segment implements Consumer<InputCommand> {
        final RecordSorter.Writer writer = sorter.openWriter();
        final ByteWriter value = new ByteWriter();
        final long lineOffset = locationPrefixes.lastKey();
        long lastLineNumber = lineOffset;

        @Override
        public void accept(InputCommand input) {
            lastLineNumber = lineOffset + input.lineNumber();
            if (input instanceof InputCommand.Rejected rejected) {
                lines.addRejection(lastLineNumber, rejected.cause());
                return;
            }
            Command command = ((InputCommand.Valid) input).command();
            int partition = encoder.getPartition(command);
            if (partition >= 0) {
                value.clear();
                encoder.encodeValue(command, value.writeVarLong(lastLineNumber));
                writer.addRecord(partition, encoder.getKey(command), value);
            }
        }
    }

    private final Encoder encoder;
    private final RecordSorter sorter = new RecordSorter(Slices.BUCKET_COUNT, MAX_RUN_BYTES);
    private final LineQueue lines = new LineQueue(MAX_RUN_BYTES);
    private final List<Segment> openSegments = new ArrayList<>();

    /** By the number that precedes those of a file's lines. */
    private final NavigableMap<Long, String> locationPrefixes = new TreeMap<>();

    private long lastLineNumber;

    SortedInput(Encoder encoder) {
        this.encoder = encoder;
    }

    /** Returns what the file's line numbers are offset by. {@code locationPrefix} is like "positions.csv, line ". */
    long beginFile(String locationPrefix) {
        locationPrefixes.put(++lastLineNumber, locationPrefix);
        return lastLineNumber;
    }

    @Override
    public Consumer<InputCommand> openSegment() {
        openSegments.add(new Segment());
        return openSegments.get(openSegments.size() - 1);
    }

    /** Must follow the reading of each file. */
    void endFile() {
        for (Segment segment : openSegments) {
            segment.writer.flush();
            lastLineNumber = Math.max(lastLineNumber, segment.lastLineNumber);
        }
        openSegments.clear();
    }

    long getLineOffset(long lineNumber) {
        return Objects.requireNonNull(locationPrefixes.lowerKey(lineNumber));
    }

    String formatLocation(long lineNumber) {
        return locationPrefixes.get(getLineOffset(lineNumber)) + (lineNumber - getLineOffset(lineNumber));
    }

    long countRows() {
        return sorter.countRecords();
    }

    LineQueue getLines() {
        return lines;
    }

    /** Returns the first row that has the key of an earlier one, and may not. */
    Optional<Repeat> findFirstRepeat() {
        List<Repeat> repeats = new ArrayList<>();
        readRuns(run -> Optional.ofNullable(findFirstRepeat(run)), found -> found.ifPresent(repeats::add));
        return repeats.stream().min(Comparator.comparingLong(Repeat::lineNumber));
    }

    /** Does {@link RecordSorter#readRuns}. */
    <T> void readRuns(Function<SortedRun, T> mapper, Consumer<T> consumer) {
        sorter.readRuns(THREAD_COUNT, mapper, consumer);
    }

    @Override
    public void close() throws IOException {
        try (lines) {
            sorter.close();
        }
    }

    private @Nullable Repeat findFirstRepeat(SortedRun run) {
        Repeat first = null;
        for (int start = 0, end = 1; start < run.getRecordCount(); start = end++) {
            while (end < run.getRecordCount() && run.getKey(end) == run.getKey(start)) {
                end++;
            }
            Repeat repeat = end - start == 1 ? null : findRepeatOfKey(run, start, end);
            first = repeat != null && (first == null || repeat.lineNumber < first.lineNumber) ? repeat : first;
        }
        return first;
    }

    private @Nullable Repeat findRepeatOfKey(SortedRun run, int start, int end) {
        NavigableMap<Long, byte[]> valuesByLine = new TreeMap<>();
        for (int index = start; index < end; index++) {
            ByteReader value = run.openValue(index);
            valuesByLine.put(value.readVarLong(), value.readRaw(value.getRemaining()));
        }
        var first = valuesByLine.pollFirstEntry();
        return valuesByLine.entrySet().stream()
                .filter(row -> !encoder.mayRepeat(first.getValue(), row.getValue()))
                .map(row -> new Repeat(first.getKey(), row.getKey()))
                .findFirst()
                .orElse(null);
    }
}
