package io.ruthven.server.security;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.CredentialsDirectory;
import io.ruthven.client.config.Pem;
import io.ruthven.client.config.ReloadingFile;
import io.ruthven.client.file.OutputFile;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.handshake.Token;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Issues, rotates and revokes credentials by editing a credentials directory, which it locks while open so that two
 * concurrent edits cannot undo a revocation. Every file is replaced atomically and is readable by its owner alone.
 */
public final class CredentialStore implements Closeable {
    private static final int TOKEN_BYTES = 32;
    private static final String PRIVATE_FILE_MODE = "rw-------";

    private final ClusterProperties properties;
    private final CredentialsDirectory directory;
    private final FileChannel lockFile;

    public CredentialStore(Path configFile) throws IOException {
        this(configFile, ClusterProperties.readFile(configFile));
    }

    public CredentialStore(Path configFile, ClusterProperties properties) throws IOException {
        this.properties = properties;
        directory = properties.resolveCredentials(configFile);
        lockFile = FileChannel.open(
                directory.path().resolve(".lock"),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(PRIVATE_FILE_MODE)));
        lockFile.lock();
    }

    public CredentialsDirectory getDirectory() {
        return directory;
    }

    /** Returns the file from which the principal {@code name} reads its secret. */
    public Path getSecretFile(String name) {
        return properties.tls() ? directory.getIdentityFile(name) : directory.getTokenFile(name);
    }

    public PrincipalRegistry readRegistry() {
        return ReloadingFile.parseFile(directory.getRegistryFile(), PrincipalFile::parse);
    }

    /**
     * Registers a new principal, and writes a client configuration for it unless it is a replica.
     *
     * @param certificateFile a certificate from the firm's own authority; null to generate a credential
     */
    public Credential issueCredential(Principal principal, @Nullable Path certificateFile) throws IOException {
        if (!readRegistry().getCredentials(principal.name()).isEmpty()) {
            throw new ConfigException("principal " + principal.name() + " already exists; rotate or revoke it");
        }
        if (!isConfigured(principal)) {
            throw new ConfigException("principal " + principal.name() + " names no configured " + principal.role());
        }
        Credential credential = addCredential(principal, certificateFile);
        if (!principal.role().isServer()) {
            ClusterProperties client = new ClusterProperties(
                    properties.replicas(),
                    principal.role() == Role.GATEWAY ? List.of() : properties.learners(),
                    properties.topology(),
                    properties.tls(),
                    properties.clusterId(),
                    ".",
                    principal.name(),
                    Map.of());
            writePrivateFile(directory.getClientConfigFile(principal.name()), client.formatText());
        }
        return credential;
    }

    /**
     * Does {@link #issueCredential} after revoking what an interrupted call has left of the principal. If that is
     * {@code certificateFile}, it stays registered, because a revoked certificate can never be used again.
     */
    public void reissueCredential(Principal principal, @Nullable Path certificateFile) throws IOException {
        List<Credential> existing = readRegistry().getCredentials(principal.name());
        if (certificateFile != null && existing.equals(List.of(readCertificate(principal, certificateFile)))) {
            return;
        }
        if (!existing.isEmpty()) {
            revokeCredentials(principal.name(), false);
        }
        issueCredential(principal, certificateFile);
    }

    /** Adds a credential to an existing principal. Its earlier credentials stay valid until they are revoked. */
    public Credential rotateCredential(String name, @Nullable Path certificateFile) throws IOException {
        return addCredential(findCredentials(name).get(0).principal(), certificateFile);
    }

    /** Gives the credentials of a learner the role of a voter. Their secrets stay valid. */
    public void grantVoterRole(int replicaId) throws IOException {
        Principal voter = Principal.ofReplica(replicaId);
        List<Credential> credentials = findCredentials(voter.name());
        if (credentials.get(0).principal().role() == Role.LEARNER) {
            PrincipalRegistry registry = readRegistry().withoutCredentials(credentials);
            for (Credential credential : credentials) {
                registry = registry.withCredential(new Credential(voter, credential.fingerprint(), credential.token()));
            }
            writeRegistry(registry);
        }
    }

    /** Revokes the credentials of the principal {@code name}, except its newest if {@code keepNewest}. */
    public List<Credential> revokeCredentials(String name, boolean keepNewest) throws IOException {
        List<Credential> credentials = findCredentials(name);
        List<Credential> revoked = credentials.subList(0, credentials.size() - (keepNewest ? 1 : 0));
        if (properties.tls() && credentials.get(0).principal().role().isServer()) {
            // Clients have no registry. This file is written first, so that an interrupted revocation can be repeated.
            Path file = directory.getRevocationFile();
            writePrivateFile(
                    file,
                    (Files.exists(file) ? Files.readString(file) : "")
                            + revoked.stream()
                                    .map(credential -> credential.fingerprint() + "\n")
                                    .collect(Collectors.joining()));
        }
        writeRegistry(readRegistry().withoutCredentials(revoked));
        return revoked;
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    void writeRegistry(PrincipalRegistry registry) throws IOException {
        writePrivateFile(directory.getRegistryFile(), PrincipalFile.formatText(registry));
    }

    static void writePrivateFile(Path target, String text) throws IOException {
        try (OutputFile file = new OutputFile(Files.exists(target) ? target.toRealPath() : target)) {
            Files.setPosixFilePermissions(file.getTemporaryPath(), PosixFilePermissions.fromString(PRIVATE_FILE_MODE));
            Files.writeString(file.getTemporaryPath(), text);
            file.commit();
        }
    }

    private boolean isConfigured(Principal principal) {
        int id = principal.getReplicaId();
        return switch (principal.role()) {
            case REPLICA ->
                !properties.topology().hasShard(id)
                        && properties.listAllReplicas().stream().anyMatch(replica -> replica.id() == id);
            case LEARNER -> properties.learners().stream().anyMatch(learner -> learner.getId() == id);
            case SHARD -> properties.topology().shards().stream().anyMatch(shard -> shard.getId() == id);
            case GATEWAY, READER, ADMINISTRATOR, MARKET_DATA, ACCOUNT_READER -> true;
        };
    }

    private List<Credential> findCredentials(String name) {
        List<Credential> credentials = readRegistry().getCredentials(name);
        if (credentials.isEmpty()) {
            throw new ConfigException(directory.getRegistryFile() + ": no principal is named " + name);
        }
        return credentials;
    }

    /** Registers before it replaces the secret file, so a running process never holds an unregistered credential. */
    private Credential addCredential(Principal principal, @Nullable Path certificateFile) throws IOException {
        NewCredential created = certificateFile != null
                ? new NewCredential(readCertificate(principal, certificateFile), null)
                : properties.tls() ? generateCertificate(principal) : generateToken(principal);
        writeRegistry(readRegistry().withCredential(created.credential()));
        if (created.secretText() != null) {
            writePrivateFile(getSecretFile(principal.name()), created.secretText());
        }
        return created.credential();
    }

    private record NewCredential(
            Credential credential, @Nullable String secretText) {}

    private static NewCredential generateToken(Principal principal) {
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        Token token = new Token(HexFormat.of().formatHex(secret));
        return new NewCredential(Credential.ofToken(principal, token), token.secret() + "\n");
    }

    private NewCredential generateCertificate(Principal principal) throws IOException {
        List<String> hosts = properties.listAllReplicas().stream()
                .filter(replica -> replica.id() == principal.getReplicaId())
                .flatMap(replica -> Stream.of(replica.address(), replica.httpAddress()))
                .filter(Objects::nonNull)
                .map(InetSocketAddress::getHostString)
                .distinct()
                .toList();
        PrivateKeyEntry authority = ReloadingFile.parseFile(directory.getAuthorityIdentityFile(), Pem::parseIdentity);
        if (ReloadingFile.parseFile(directory.getTrustedCertificatesFile(), Pem::parseCertificates).stream()
                .noneMatch(trusted ->
                        trusted.getPublicKey().equals(authority.getCertificate().getPublicKey()))) {
            throw new ConfigException(
                    directory.getTrustedCertificatesFile() + " does not list the authority of "
                            + directory.getAuthorityIdentityFile()
                            + ", so no replica would accept its certificate; pass --certificate with one from a listed authority");
        }
        try {
            PrivateKeyEntry identity = new CertificateAuthority(authority).issueIdentity(principal.name(), hosts);
            Credential credential = Credential.ofCertificate(principal, (X509Certificate) identity.getCertificate());
            return new NewCredential(credential, CertificateAuthority.formatIdentity(identity));
        } catch (GeneralSecurityException e) {
            throw new ConfigException("cannot issue a certificate for " + principal.name() + ": " + e.getMessage(), e);
        }
    }

    /** Validates the certificate in {@code file} for {@code principal}, without registering it. */
    public Credential readCertificate(Principal principal, Path file) throws IOException {
        if (!properties.tls()) {
            throw new ConfigException("a certificate requires a cluster with tls=true");
        }
        X509Certificate certificate =
                ReloadingFile.parseFile(file, Pem::parseCertificates).get(0);
        if (principal.role().isServer() && !Dialer.namesReplica(certificate, principal.getReplicaId())) {
            throw new ConfigException(file + ": the subject must contain CN=" + principal.name());
        }
        Credential credential = Credential.ofCertificate(principal, certificate);
        Path revocationFile = directory.getRevocationFile();
        if (Files.exists(revocationFile) && Files.readString(revocationFile).contains(credential.fingerprint())) {
            throw new ConfigException(
                    file + ": " + revocationFile + " lists this certificate as revoked; pass a new one");
        }
        return credential;
    }
}
