package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.util.List;

/**
 * The last word of a fill's record. It is the log time, whose unused high bits may also number the fill's principal in
 * a table of the state machine. Naming the principal therefore adds no byte to the record.
 */
public final class FillStamp {

    /** Suffices until the year 2255. The sign bit marks a stamp with a principal. */
    private static final int TIME_BITS = 53;

    private static final int MAX_PRINCIPAL_COUNT = 1 << (Long.SIZE - 1 - TIME_BITS);

    private FillStamp() {}

    public static boolean canPack(long timestampMicros, int principalIndex) {
        return timestampMicros >>> TIME_BITS == 0 && principalIndex < MAX_PRINCIPAL_COUNT;
    }

    public static long pack(long timestampMicros, int principalIndex) {
        return Long.MIN_VALUE | (long) principalIndex << TIME_BITS | timestampMicros;
    }

    public static long getTimestampMicros(long stamp) {
        return stamp < 0 ? stamp & ((1L << TIME_BITS) - 1) : stamp;
    }

    /**
     * Makes the fill record at the end of {@code record} self-contained: its stamp becomes the plain log time, followed
     * by the name of its principal if it has one. Clients of protocol version 1 ignore that name.
     */
    public static void expandPrincipal(ByteWriter record, List<String> principals) {
        int offset = record.getLength() - Long.BYTES;
        long stamp = Bytes.getLong(record.getArray(), offset);
        if (stamp < 0) {
            int principalIndex = (int) ((stamp & Long.MAX_VALUE) >>> TIME_BITS);
            record.setLength(offset);
            record.writeLong(getTimestampMicros(stamp)).writeString(principals.get(principalIndex));
        }
    }
}
