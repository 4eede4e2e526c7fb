package io.ruthven.server.security;

import io.ruthven.protocol.handshake.Token;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** A token, or a certificate if {@code token} is null, that authenticates as {@code principal}. */
public record Credential(
        Principal principal, String fingerprint, @Nullable Token token) {
    public static Credential ofToken(Principal principal, Token token) {
        return new Credential(principal, token.computeFingerprint(), token);
    }

    public static Credential ofCertificate(Principal principal, X509Certificate certificate) {
        return new Credential(principal, computeFingerprint(certificate), null);
    }

    static String computeFingerprint(X509Certificate certificate) {
        try {
            return Token.computeFingerprint(certificate.getEncoded());
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException("a parsed certificate has no encoding", e);
        }
    }
}
