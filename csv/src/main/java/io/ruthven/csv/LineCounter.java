package io.ruthven.csv;

import io.ruthven.protocol.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Counts CR, LF and CRLF as one line end each, as the parser does, eight bytes at a time. */
final class LineCounter {
    /** The result for an input with a quotation mark or a zero byte. */
    static final long NOT_SPLITTABLE = -1;

    private static final int BUFFER_BYTES = 1 << 16;
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;

    private final byte[] buffer = new byte[BUFFER_BYTES];
    private long lineCount;
    private long previousReturns;
    private long unsplittableBytes;

    private LineCounter() {}

    static long countLines(InputStream input) throws IOException {
        LineCounter counter = new LineCounter();
        int length;
        do {
            length = input.readNBytes(counter.buffer, 0, BUFFER_BYTES);
            Arrays.fill(counter.buffer, length, BUFFER_BYTES, (byte) ' ');
            counter.scanBuffer();
        } while (length == BUFFER_BYTES && counter.unsplittableBytes == 0);
        return counter.unsplittableBytes == 0 ? counter.lineCount : NOT_SPLITTABLE;
    }

    private void scanBuffer() {
        for (int offset = 0; offset < BUFFER_BYTES; offset += Long.BYTES) {
            long word = Bytes.getLong(buffer, offset);
            long returns = matchBytes(word, '\r');
            long followsReturn = (returns << Byte.SIZE) | (previousReturns >>> (Long.SIZE - Byte.SIZE));
            lineCount += Long.bitCount(returns | (matchBytes(word, '\n') & ~followsReturn));
            unsplittableBytes |= matchBytes(word, 0) | matchBytes(word, '"');
            previousReturns = returns;
        }
    }

    /** Sets the high bit of each byte of {@code word} that equals {@code value}, and no other bit. */
    private static long matchBytes(long word, int value) {
        long difference = word ^ (0x0101010101010101L * value);
        return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
    }
}
