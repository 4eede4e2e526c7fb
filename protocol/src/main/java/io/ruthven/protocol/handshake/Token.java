package io.ruthven.protocol.handshake;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.handshake.HandshakeMessage.Hello;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A shared secret that authenticates both ends of a loopback connection without being sent over it. */
public record Token(String secret) {
    private static final String MAC_ALGORITHM = "HmacSHA256";

    /** Returns the hexadecimal SHA-256 of the secret, which identifies the token and is not confidential. */
    public String computeFingerprint() {
        return computeFingerprint(secret.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the fingerprint of any encoded credential. */
    public static String computeFingerprint(byte[] credential) {
        return Sha256.computeHex(credential);
    }

    public byte[] computeServerProof(Hello hello, UUID serverNonce) {
        return computeProof('S', hello, serverNonce);
    }

    public byte[] computeClientProof(Hello hello, UUID serverNonce) {
        return computeProof('C', hello, serverNonce);
    }

    /** The proof covers both nonces and the replica ID, so it cannot be replayed, or relayed to another replica. */
    private byte[] computeProof(char side, Hello hello, UUID serverNonce) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
            mac.update(new ByteWriter().writeByte(side).writeUuid(serverNonce).toByteArray());
            return mac.doFinal(hello.encode());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public String toString() {
        return "Token[" + computeFingerprint() + "]";
    }
}
