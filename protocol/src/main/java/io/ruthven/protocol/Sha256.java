package io.ruthven.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 without the checked exception of its factory. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    private Sha256() {}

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
