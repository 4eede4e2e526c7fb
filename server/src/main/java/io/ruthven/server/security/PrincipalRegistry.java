package io.ruthven.server.security;

import io.ruthven.protocol.handshake.Token;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The immutable allow list of credentials. A certificate that is not listed is refused, whoever signed it. */
public final class PrincipalRegistry {
    public static final PrincipalRegistry EMPTY = new PrincipalRegistry(List.of());

    private final Map<String, Credential> byFingerprint = new LinkedHashMap<>();

    public PrincipalRegistry(List<Credential> credentials) {
        for (Credential credential : credentials) {
            Credential previous = byFingerprint.put(credential.fingerprint(), credential);
            if (previous != null) {
                throw new IllegalArgumentException(
                        "credential " + credential.fingerprint() + " is already registered for principal "
                                + previous.principal().name());
            }
        }
    }

    /** Returns all credentials; those of one principal are ordered from oldest to newest. */
    public List<Credential> getCredentials() {
        return List.copyOf(byFingerprint.values());
    }

    public List<Credential> getCredentials(String principalName) {
        return byFingerprint.values().stream()
                .filter(credential -> credential.principal().name().equals(principalName))
                .toList();
    }

    public @Nullable Credential findToken(String fingerprint) {
        Credential credential = byFingerprint.get(fingerprint);
        return credential != null && credential.token() != null ? credential : null;
    }

    public @Nullable Credential findCertificate(X509Certificate certificate) {
        return byFingerprint.get(Credential.computeFingerprint(certificate));
    }

    /** Returns false if {@code credential} was revoked, or its principal's role or sources have changed. */
    public boolean contains(Credential credential) {
        return credential.equals(byFingerprint.get(credential.fingerprint()));
    }

    public PrincipalRegistry withToken(Principal principal, Token token) {
        return withCredential(Credential.ofToken(principal, token));
    }

    public PrincipalRegistry withCredential(Credential credential) {
        List<Credential> credentials = new ArrayList<>(byFingerprint.values());
        credentials.add(credential);
        return new PrincipalRegistry(credentials);
    }

    public PrincipalRegistry withoutCredentials(List<Credential> revoked) {
        List<Credential> credentials = new ArrayList<>(byFingerprint.values());
        credentials.removeAll(revoked);
        return new PrincipalRegistry(credentials);
    }
}
