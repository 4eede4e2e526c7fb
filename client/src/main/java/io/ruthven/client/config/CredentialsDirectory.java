package io.ruthven.client.config;

import java.nio.file.Path;

/** The names of the files in a credentials directory. docs/security.md says which machine needs which. */
public record CredentialsDirectory(Path path) {
    public static String formatReplicaName(int replicaId) {
        return "replica-" + replicaId;
    }

    public Path getTokenFile(String principal) {
        return path.resolve(principal + ".token");
    }

    /** Returns the file with a private key and its certificate chain; one rename replaces both. */
    public Path getIdentityFile(String principal) {
        return path.resolve(principal + ".pem");
    }

    public Path getClientConfigFile(String principal) {
        return path.resolve(principal + ".properties");
    }

    public Path getTrustedCertificatesFile() {
        return path.resolve("ca.crt");
    }

    public Path getAuthorityIdentityFile() {
        return path.resolve("ca.key");
    }

    /** Returns the optional file with the fingerprint of each revoked replica certificate, one per line. */
    public Path getRevocationFile() {
        return path.resolve("revoked.conf");
    }

    public Path getRegistryFile() {
        return path.resolve("principals.conf");
    }
}
