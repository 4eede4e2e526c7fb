package io.ruthven.csv;

import io.ruthven.protocol.Bytes;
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

    private static final long NOT_SPLITTABLE = -1;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;

    /**
     * Splits a file at line feeds. A file with a quotation mark or a zero byte stays whole, because there a line feed
     * byte need not end a row.
     */
    static List<FileSegment> splitFile(SourceFile file, int maxCount, long minSegmentBytes) {
        List<Long> boundaries = findBoundaries(file, maxCount, minSegmentBytes);
        long[] lineCounts = IntStream.range(1, boundaries.size())
                .parallel()
                .mapToLong(
                        index -> new FileSegment(boundaries.get(index - 1), boundaries.get(index), 0).countLines(file))
                .toArray();
        List<FileSegment> segments = new ArrayList<>();
        long precedingLineCount = 0;
        for (int index = 0; index < lineCounts.length; index++) {
            if (lineCounts[index] == NOT_SPLITTABLE) {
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

    /** Sets the high bit of each byte of {@code word} that equals {@code value}, and no other bit. */
    private static long matchBytes(long word, int value) {
        long difference = word ^ (0x0101010101010101L * value);
        return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
    }

    /** Counts CR, LF and CRLF as one line end each, as the parser does. */
    private long countLines(SourceFile file) {
        try (InputStream input = openStream(file)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            long lineCount = 0;
            byte previous = 0;
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                int offset = 0;
                while (offset < length) {
                    long word = offset + Long.BYTES <= length ? Bytes.getLong(buffer, offset) : 0;
                    if (previous != '\r'
                            && (matchBytes(word, 0) | matchBytes(word, '"') | matchBytes(word, '\r')) == 0) {
                        lineCount += Long.bitCount(matchBytes(word, '\n'));
                        offset += Long.BYTES;
                        continue;
                    }
                    byte current = buffer[offset++];
                    if (current <= '"') {
                        if (current == '"' || current == 0) {
                            return NOT_SPLITTABLE;
                        }
                        lineCount += current == '\r' || (current == '\n' && previous != '\r') ? 1 : 0;
                    }
                    previous = current;
                }
            }
            return lineCount;
        } catch (IOException e) {
            throw file.createReadError(e);
        }
    }
}
