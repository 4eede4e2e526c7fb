package io.ruthven.server.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The certificate that each principal presented last. The registry has only fingerprints. Thread-safe. */
final class CertificateExpiries {
    private final Map<String, X509Certificate> certificates = new ConcurrentHashMap<>();

    void recordCertificate(Principal principal, X509Certificate certificate) {
        certificates.put(principal.name(), certificate);
    }

    /** Returns the end of validity by principal, without the certificates that have left {@code registry}. */
    SortedMap<String, Instant> listExpiryTimes(PrincipalRegistry registry) {
        certificates.values().removeIf(certificate -> registry.findCertificate(certificate) == null);
        SortedMap<String, Instant> times = new TreeMap<>();
        certificates.forEach(
                (name, certificate) -> times.put(name, certificate.getNotAfter().toInstant()));
        return times;
    }
}
