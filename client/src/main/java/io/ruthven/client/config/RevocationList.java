package io.ruthven.client.config;

import io.ruthven.protocol.handshake.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The revoked replica certificates. The file may appear while the process runs. */
final class RevocationList {
    private final Path path;
    private volatile @Nullable ReloadingFile<Set<String>> file;

    RevocationList(Path path) {
        this.path = path;
        file = Files.exists(path) ? openFile(path) : null;
    }

    boolean containsCertificate(X509Certificate certificate) {
        ReloadingFile<Set<String>> current = file;
        try {
            return current != null && current.getValue().contains(Token.computeFingerprint(certificate.getEncoded()));
        } catch (CertificateEncodingException e) {
            return true;
        }
    }

    void reloadFile() {
        ReloadingFile<Set<String>> current = file;
        if (current != null) {
            current.reloadValue();
        } else if (Files.exists(path)) {
            try {
                file = openFile(path);
            } catch (ConfigException e) {
                System.getLogger(RevocationList.class.getName()).log(System.Logger.Level.WARNING, e.getMessage());
            }
        }
    }

    private static ReloadingFile<Set<String>> openFile(Path path) {
        return new ReloadingFile<>(path, text -> text.lines().map(String::strip).collect(Collectors.toSet()));
    }
}
