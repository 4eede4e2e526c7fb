package io.ruthven.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class GatherBufferTest {
    @Test
    void writesTheBytesOfAPlainWriterWithoutCopyingImmutableArrays() throws IOException {
        ByteWriter expected = new ByteWriter();
        writeValues(expected);
        GatherBuffer buffer = new GatherBuffer();
        writeValues(buffer.getWriter());

        ByteArrayOutputStream output = new ByteArrayOutputStream();
        buffer.writeTo(output);

        assertThat(output.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(buffer.getLength()).isEqualTo(expected.getLength());
        assertThat(buffer.getWriter().getLength()).isEqualTo(2 * Integer.BYTES);
    }

    private static void writeValues(ByteWriter writer) {
        writer.writeImmutable(new byte[] {1, 2}).writeInt(3);
        writer.writeImmutable(new byte[] {4}).writeImmutable(new byte[0]).writeImmutable(new byte[] {5, 6});
        writer.writeInt(7);
    }
}
