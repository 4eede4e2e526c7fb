package io.ruthven.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * An encoding that refers to the arrays of {@link ByteWriter#writeImmutable} instead of copying them. Its length is
 * therefore known before it is written, without a buffer of that length.
 */
public final class GatherBuffer {
    /** {@code bytes} precede the byte at {@code offset} of the writer. */
    private record Insertion(int offset, byte[] bytes) {}

    private final List<Insertion> insertions = new ArrayList<>();
    private final ByteWriter writer = new ByteWriter(0, this);

    public ByteWriter getWriter() {
        return writer;
    }

    public long getLength() {
        return writer.getLength()
                + insertions.stream()
                        .mapToLong(insertion -> insertion.bytes.length)
                        .sum();
    }

    public void writeTo(OutputStream output) throws IOException {
        int offset = 0;
        for (Insertion insertion : insertions) {
            output.write(writer.getArray(), offset, insertion.offset - offset);
            output.write(insertion.bytes);
            offset = insertion.offset;
        }
        output.write(writer.getArray(), offset, writer.getLength() - offset);
    }

    void insertArray(byte[] bytes) {
        insertions.add(new Insertion(writer.getLength(), bytes));
    }
}
