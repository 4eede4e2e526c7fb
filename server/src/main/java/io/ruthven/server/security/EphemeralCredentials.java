package io.ruthven.server.security;

import io.ruthven.client.config.TlsCredentials;
import io.ruthven.protocol.handshake.Token;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The credentials of a temporary cluster. They never leave memory, and no other cluster accepts them. */
public final class EphemeralCredentials {
    private final Map<String, Token> tokens = new HashMap<>();
    private final Map<String, TlsCredentials> tlsCredentials = new HashMap<>();
    private PrincipalRegistry registry = PrincipalRegistry.EMPTY;

    private EphemeralCredentials() {}

    public static EphemeralCredentials issueTokens(List<Principal> principals, RandomGenerator secureRandom) {
        EphemeralCredentials issued = new EphemeralCredentials();
        for (Principal principal : principals) {
            Token token = new Token(new UUID(secureRandom.nextLong(), secureRandom.nextLong()).toString());
            issued.tokens.put(principal.name(), token);
            issued.registry = issued.registry.withToken(principal, token);
        }
        return issued;
    }

    /** Creates an authority, issues each principal a certificate for {@code host}, and discards the authority's key. */
    public static EphemeralCredentials issueCertificates(List<Principal> principals, String host)
            throws GeneralSecurityException, IOException {
        CertificateAuthority authority = CertificateAuthority.generate();
        List<X509Certificate> trusted =
                List.of((X509Certificate) authority.identity().getCertificate());
        EphemeralCredentials issued = new EphemeralCredentials();
        for (Principal principal : principals) {
            PrivateKeyEntry identity = authority.issueIdentity(principal.name(), List.of(host));
            issued.tlsCredentials.put(principal.name(), new TlsCredentials(identity, trusted));
            issued.registry = issued.registry.withCredential(
                    Credential.ofCertificate(principal, (X509Certificate) identity.getCertificate()));
        }
        return issued;
    }

    public PrincipalRegistry getRegistry() {
        return registry;
    }

    /** Returns null if {@code principal} has a certificate. */
    public @Nullable Token getToken(Principal principal) {
        return tokens.get(principal.name());
    }

    /** Returns null if {@code principal} has a token. */
    public @Nullable TlsCredentials getTlsCredentials(Principal principal) {
        return tlsCredentials.get(principal.name());
    }
}
