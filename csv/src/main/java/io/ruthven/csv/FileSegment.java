package io.ruthven.csv;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The whole lines from byte {@code start} up to {@code end}, which follow {@code precedingLineCount} others. */
record FileSegment(long start, long end, long precedingLineCount) {
    static final FileSegment WHOLE_FILE = new FileSegment(0, Long.MAX_VALUE, 0);

    private static final long WARM_UP_BYTES = 8 << 20;

    /**
     * Splits a file at line feeds. A file with a quotation mark or a zero byte stays whole, because there a line feed
     * byte need not end a row.
     */
    static List<FileSegment> splitFile(SourceFile file, int maxCount, long minSegmentBytes) {
        List<Long> boundaries = findBoundaries(file, maxCount, minSegmentBytes);
        // Threads that run code before it is compiled contend for its profile counters, so one thread runs it first.
        new FileSegment(0, WARM_UP_BYTES, 0).countLines(file);
        long[] lineCounts = IntStream.range(1, boundaries.size())
                .parallel()
                .mapToLong(
                        index -> new FileSegment(boundaries.get(index - 1), boundaries.get(index), 0).countLines(file))
                .toArray();
        List<FileSegment> segments = new ArrayList<>();
        long precedingLineCount = 0;
        for (int index = 0; index < lineCounts.length; index++) {
            if (lineCounts[index] == LineCounter.NOT_SPLITTABLE) {
                return List.of(WHOLE_FILE);
            }
            segments.add(new FileSegment(boundaries.get(index), boundaries.get(index + 1), precedingLineCount));
            precedingLineCount += lineCounts[index];
        }
        return segments;
    }

    InputStream openStream(SourceFile file) throws IOException {
        SeekableByteChannel channel =
                Files.newByteChannel(file.getReadablePath()).position(start);
        return new FilterInputStream(Channels.newInputStream(channel)) {
            @Override
            public int read() throws IOException {
                return channel.position() < end ? super.read() : -1;
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                long remaining = end - channel.position();
                return remaining > 0 ? super.read(buffer, offset, (int) Math.min(length, remaining)) : -1;
            }
        };
    }

    private static List<Long> findBoundaries(SourceFile file, int maxCount, long minSegmentBytes) {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file.getReadablePath()))) {
            long size = Files.size(file.getReadablePath());
            long segmentBytes = Math.max(minSegmentBytes, size / maxCount + 1);
            List<Long> boundaries = new ArrayList<>(List.of(0L));
            long offset = 0;
            while (offset + segmentBytes < size) {
                input.skipNBytes(segmentBytes);
                offset += segmentBytes;
                do {
                    offset++;
                } while (input.read() != '\n' && offset < size);
                boundaries.add(offset);
            }
            boundaries.add(size);
            return boundaries;
        } catch (IOException e) {
            throw file.createReadError(e);
        }
    }

    private long countLines(SourceFile file) {
        try (InputStream input = openStream(file)) {
            return LineCounter.countLines(input);
        } catch (IOException e) {
            throw file.createReadError(e);
        }
    }
}
