package io.ruthven.runtime.nio;

import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Selects the certificates of a presented chain whose expiry matters. It does not replace the validation of the handshake. */
public final class CertificatePath {
    private CertificatePath() {}

    /** Returns the first certificate of {@code chain} and its issuers, up to the one that any of {@code authorities} has issued. */
    public static List<X509Certificate> selectPath(Certificate[] chain, List<X509Certificate> authorities) {
        List<X509Certificate> unused = new ArrayList<>(
                Stream.of(chain).map(X509Certificate.class::cast).toList());
        List<X509Certificate> path = new ArrayList<>();
        Optional<X509Certificate> next = Optional.of(unused.get(0));
        while (next.isPresent()) {
            X509Certificate certificate = next.get();
            path.add(certificate);
            unused.remove(certificate);
            boolean isLast =
                    unused.isEmpty() || findIssuer(certificate, authorities).isPresent();
            next = isLast ? Optional.empty() : findIssuer(certificate, unused);
        }
        return path;
    }

    /** Returns the issuer that expires last. During a rotation there may be two copies, and either suffices. */
    public static Optional<X509Certificate> findIssuer(X509Certificate certificate, List<X509Certificate> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())
                        && isSignedBy(certificate, candidate))
                .max(Comparator.comparing(X509Certificate::getNotAfter));
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherKey) {
            return false;
        }
    }
}
