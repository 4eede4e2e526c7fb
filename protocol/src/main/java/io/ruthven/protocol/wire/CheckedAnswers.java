package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Answers that end with a CRC32C of their watermark and contents, as all data on a bulk connection has a checksum. */
public final class CheckedAnswers {
    private CheckedAnswers() {}

    /** Appends the checksum to {@code contents}. */
    public static Response.Answer createAnswer(Watermark watermark, ByteWriter contents) {
        contents.writeInt(computeChecksum(watermark, contents.getArray(), contents.getLength()));
        return new Response.Answer(watermark, true, contents.toByteArray());
    }

    /** Returns the whole {@code answer} without its checksum, or a retryable failure if that does not match. */
    public static Response verifyAnswer(Response.Answer answer) {
        byte[] bytes = answer.fragment();
        int length = bytes.length - Integer.BYTES;
        return length >= 0 && Bytes.getInt(bytes, length) == computeChecksum(answer.watermark(), bytes, length)
                ? new Response.Answer(answer.watermark(), true, Arrays.copyOf(bytes, length))
                : new Response.Failure(
                        ErrorCode.UNAVAILABLE, "an answer of " + bytes.length + " bytes does not match its checksum");
    }

    private static int computeChecksum(Watermark watermark, byte[] contents, int length) {
        ByteWriter prefix = new ByteWriter();
        watermark.encode(prefix);
        CRC32C checksum = new CRC32C();
        checksum.update(prefix.getArray(), 0, prefix.getLength());
        checksum.update(contents, 0, length);
        return (int) checksum.getValue();
    }
}
