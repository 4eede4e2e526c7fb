package io.ruthven.server.security;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.CredentialsDirectory;
import io.ruthven.client.config.Pem;
import io.ruthven.client.config.ReloadingFile;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SNIHostName;
import org.bouncycastle.util.IPAddress;

/** Creates the configuration and the first credentials of a cluster. It never overwrites an existing cluster. */
public final class ClusterInitializer {
    public static final String CONFIG_FILE_NAME = "cluster.properties";

    private interface CredentialSetup {
        void createCredentials(CredentialStore store) throws IOException, GeneralSecurityException;
    }

    private ClusterInitializer() {}

    /**
     * Generates credentials for every replica and one administrator, and returns the configuration file.
     *
     * @param tls forces TLS on loopback; any other address implies it
     */
    public static Path createCluster(
            Path directory, List<ReplicaAddress> replicas, boolean tls, Map<String, String> serverSettings)
            throws IOException {
        return createCluster(directory, replicas, ShardTopology.UNSHARDED, tls, serverSettings);
    }

    /** Also generates a credential for each shard server of {@code topology}. */
    public static Path createCluster(
            Path directory,
            List<ReplicaAddress> replicas,
            ShardTopology topology,
            boolean tls,
            Map<String, String> serverSettings)
            throws IOException {
        boolean usesTls = tls
                || ClusterProperties.requiresTls(replicas)
                || ClusterProperties.requiresTls(
                        topology.shards().stream().map(ShardAddress::replica).toList());
        return writeCluster(directory, createProperties(replicas, topology, usesTls, serverSettings), store -> {
            if (usesTls) {
                generateAuthority(store.getDirectory());
            }
            for (ReplicaAddress replica : replicas) {
                store.issueCredential(Principal.ofReplica(replica.id()), null);
            }
            for (ShardAddress shard : topology.shards()) {
                store.issueCredential(Principal.ofShard(shard.getId()), null);
            }
            store.issueCredential(new Principal(ClusterProperties.DEFAULT_PRINCIPAL, Role.ADMINISTRATOR), null);
        });
    }

    /** Creates a TLS cluster that trusts the authorities in {@code authorityFile} and has no principals yet. */
    public static Path createClusterWithAuthority(
            Path directory, List<ReplicaAddress> replicas, ShardTopology topology, Path authorityFile)
            throws IOException {
        List<X509Certificate> authorities = ReloadingFile.parseFile(authorityFile, Pem::parseCertificates);
        return writeCluster(directory, createProperties(replicas, topology, true, Map.of()), store -> {
            StringBuilder text = new StringBuilder();
            for (X509Certificate authority : authorities) {
                text.append(Pem.formatBlock(Pem.CERTIFICATE, authority.getEncoded()));
            }
            CredentialStore.writePrivateFile(store.getDirectory().getTrustedCertificatesFile(), text.toString());
        });
    }

    private static ClusterProperties createProperties(
            List<ReplicaAddress> replicas, ShardTopology topology, boolean tls, Map<String, String> serverSettings) {
        ClusterProperties properties = new ClusterProperties(
                replicas,
                List.of(),
                topology,
                tls,
                null,
                ClusterProperties.DEFAULT_CREDENTIALS_DIRECTORY,
                ClusterProperties.DEFAULT_PRINCIPAL,
                serverSettings);
        if (tls) {
            properties
                    .listAllReplicas()
                    .forEach(replica -> checkTlsHostName(replica.address().getHostString()));
        }
        return properties;
    }

    private static void checkTlsHostName(String host) {
        try {
            if (!IPAddress.isValid(host)) {
                var unused = new SNIHostName(host);
            }
        } catch (IllegalArgumentException e) {
            throw new ConfigException(
                    "TLS cannot verify the host name '" + host + "': use only letters, digits, hyphens and inner dots",
                    e);
        }
    }

    /** Writes the configuration file last, so an interrupted run can be repeated. */
    private static Path writeCluster(Path directory, ClusterProperties properties, CredentialSetup setup)
            throws IOException {
        Path configFile = directory.resolve(CONFIG_FILE_NAME);
        if (Files.exists(configFile)) {
            throw new ConfigException(configFile + " already exists");
        }
        Path credentials = Files.createDirectories(
                properties.resolveCredentials(configFile).path());
        Files.setPosixFilePermissions(credentials, PosixFilePermissions.fromString("rwx------"));
        try (CredentialStore store = new CredentialStore(configFile, properties)) {
            store.writeRegistry(PrincipalRegistry.EMPTY);
            setup.createCredentials(store);
            CredentialStore.writePrivateFile(configFile, properties.formatText());
        } catch (GeneralSecurityException e) {
            throw new ConfigException("cannot create the certificate authority: " + e.getMessage(), e);
        }
        return configFile;
    }

    private static void generateAuthority(CredentialsDirectory directory) throws IOException, GeneralSecurityException {
        PrivateKeyEntry identity = CertificateAuthority.generate().identity();
        CredentialStore.writePrivateFile(
                directory.getAuthorityIdentityFile(), CertificateAuthority.formatIdentity(identity));
        CredentialStore.writePrivateFile(
                directory.getTrustedCertificatesFile(), CertificateAuthority.formatCertificate(identity));
    }
}
