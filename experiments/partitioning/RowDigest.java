package partitioning;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The sum of one hash per row, in independent 64-bit words. */
final class RowDigest {
    private static final long MURMUR_C1 = 0x87c37b91114253d5L;
    private static final long MURMUR_C2 = 0x4cf5ad432745937fL;

    final long[] words = new long[4];
    private final Options.DigestKind kind;
    private final MessageDigest sha256 = createSha256();
    private final ByteBuffer input = ByteBuffer.allocate(24);
    private final ByteBuffer output = ByteBuffer.allocate(32);

    RowDigest(Options.DigestKind kind) {
        this.kind = kind;
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** {@code sign} is 1 to add the row and -1 to subtract it. */
    void addRow(long sign, long key, long quantity, long cash) {
        if (kind == Options.DigestKind.MURMUR128) {
            addMurmurHash(sign, key, quantity, cash);
        } else if (kind == Options.DigestKind.SHA256) {
            addSha256Hash(sign, key, quantity, cash);
        }
    }

    private void addMurmurHash(long sign, long key, long quantity, long cash) {
        long first = Long.rotateLeft(Long.rotateLeft(key * MURMUR_C1, 31) * MURMUR_C2, 27) * 5 + 0x52dce729;
        long second =
                (Long.rotateLeft(Long.rotateLeft(quantity * MURMUR_C2, 33) * MURMUR_C1, 31) + first) * 5 + 0x38495ab5;
        first ^= Long.rotateLeft(cash * MURMUR_C1, 31) * MURMUR_C2 ^ 24;
        second ^= 24;
        first += second;
        second = Workload.mixBits(second + first);
        first = Workload.mixBits(first) + second;
        words[0] += sign * first;
        words[1] += sign * (first + second);
    }

    private void addSha256Hash(long sign, long key, long quantity, long cash) {
        sha256.update(
                input.putLong(0, key).putLong(8, quantity).putLong(16, cash).array());
        try {
            sha256.digest(output.array(), 0, 32);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        for (int index = 0; index < 4; index++) {
            words[index] += sign * output.getLong(8 * index);
        }
    }
}
