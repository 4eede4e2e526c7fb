package io.ruthven.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicBoolean;

/** SHA-256 without the checked exception of its factory. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    private static final AtomicBoolean IS_WARM = new AtomicBoolean();

    private Sha256() {}

    /**
     * Makes the JVM compile the hash function, once per process. Only its optimizing compiler uses the processor's SHA
     * instructions, and it counts calls, of which a whole cut has few.
     */
    public static void warmUp() {
        if (!IS_WARM.getAndSet(true)) {
            MessageDigest digest = createDigest();
            byte[] block = new byte[64];
            for (int count = 0; count < 30_000; count++) {
                digest.update(block);
            }
        }
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform provides SHA-256", e);
        }
    }

    public static String computeHex(byte[] bytes) {
        return HexFormat.of().formatHex(createDigest().digest(bytes));
    }

    public static byte[] computeDigest(byte[] bytes, int offset, int length) {
        MessageDigest digest = createDigest();
        digest.update(bytes, offset, length);
        return digest.digest();
    }
}
