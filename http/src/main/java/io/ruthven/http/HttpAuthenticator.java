package io.ruthven.http;

import io.ruthven.client.config.TlsCredentials;
import io.ruthven.http.transport.Exchange;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.server.security.Acceptor;
import io.ruthven.server.security.Credential;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates every request anew, so a revocation also applies to a connection that is kept alive. */
record HttpAuthenticator(
        Supplier<PrincipalRegistry> registry,
        Acceptor acceptor,
        @Nullable TlsCredentials tls) {
    private static final Pattern AUTHORIZATION = Pattern.compile("(?i)(Bearer|Basic) +(\\S+)");

    Principal authenticateRequest(Exchange exchange) {
        X509Certificate certificate = tls == null
                ? null
                : exchange.findPeerCertificate(tls::getAuthorities).orElse(null);
        Credential credential = certificate != null
                ? registry.get().findCertificate(certificate)
                : registry.get().findToken(new Token(extractSecret(exchange)).computeFingerprint());
        if (credential != null) {
            if (certificate != null) {
                acceptor.recordCertificate(credential.principal(), certificate);
            }
            return credential.principal();
        }
        if (certificate == null) {
            exchange.setResponseHeader("WWW-Authenticate", "Basic realm=\"Ruthven: the password is a token\"");
        }
        throw new ApiException(
                HttpURLConnection.HTTP_UNAUTHORIZED,
                "unauthenticated",
                "the credential is missing, unknown or revoked");
    }

    /** Returns the bearer token or, for browsers, the password of basic authentication; empty if there is none. */
    private static String extractSecret(Exchange exchange) {
        Matcher header = AUTHORIZATION.matcher(exchange.getRequestHeader("Authorization"));
        if (!header.matches()) {
            return "";
        }
        if (header.group(1).equalsIgnoreCase("Bearer")) {
            return header.group(2);
        }
        try {
            String userAndPassword = new String(Base64.getDecoder().decode(header.group(2)), StandardCharsets.UTF_8);
            return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
        } catch (IllegalArgumentException e) {
            return "";
        }
    }
}
