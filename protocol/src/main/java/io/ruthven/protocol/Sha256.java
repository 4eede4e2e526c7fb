package io.ruthven.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** SHA-256 without the checked exception of its factory. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    private static final int BLOCK_BYTES = 64;
    private static final int INNER_PAD = 0x36;
    private static final int OUTER_PAD = 0x5C;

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

    /** Returns the HMAC of RFC 2104. {@code javax.crypto.Mac} would load every security provider in each short command. */
    public static byte[] computeHmac(byte[] key, byte[] message) {
        byte[] shortKey = key.length > BLOCK_BYTES ? createDigest().digest(key) : key;
        return computeKeyedDigest(shortKey, OUTER_PAD, computeKeyedDigest(shortKey, INNER_PAD, message));
    }

    private static byte[] computeKeyedDigest(byte[] key, int pad, byte[] message) {
        MessageDigest digest = createDigest();
        for (byte keyByte : Arrays.copyOf(key, BLOCK_BYTES)) {
            digest.update((byte) (keyByte ^ pad));
        }
        return digest.digest(message);
    }
}
