package io.ruthven.client.config;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Certificates and unencrypted PKCS #8 keys in the text encoding of RFC 7468. */
public final class Pem {
    public static final String CERTIFICATE = "CERTIFICATE";
    public static final String PRIVATE_KEY = "PRIVATE KEY";

    private Pem() {}

    public static List<X509Certificate> parseCertificates(String text) throws GeneralSecurityException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] block : parseBlocks(text, CERTIFICATE)) {
            certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
        }
        return certificates;
    }

    /** Parses a private key and its certificate chain, which starts with the key's own certificate. */
    public static PrivateKeyEntry parseIdentity(String text) throws GeneralSecurityException {
        List<X509Certificate> chain = parseCertificates(text);
        PrivateKey key = KeyFactory.getInstance(chain.get(0).getPublicKey().getAlgorithm())
                .generatePrivate(
                        new PKCS8EncodedKeySpec(parseBlocks(text, PRIVATE_KEY).get(0)));
        checkKeyPair(key, chain.get(0));
        return new PrivateKeyEntry(key, chain.toArray(X509Certificate[]::new));
    }

    public static String formatBlock(String label, byte[] contents) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    private static void checkKeyPair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        if (!isKeyPair(key, certificate.getPublicKey())) {
            throw new InvalidKeyException(
                    "the private key does not belong to the certificate of " + certificate.getSubjectX500Principal());
        }
    }

    private static boolean isKeyPair(PrivateKey key, PublicKey publicKey) throws GeneralSecurityException {
        if (key instanceof RSAKey rsaKey) {
            return rsaKey.getModulus().equals(((RSAKey) publicKey).getModulus());
        }
        Signature signature = Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
        signature.initSign(key);
        signature.update((byte) 0);
        byte[] proof = signature.sign();
        signature.initVerify(publicKey);
        signature.update((byte) 0);
        return signature.verify(proof);
    }

    private static List<byte[]> parseBlocks(String text, String label) {
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END " + label + "-----")
                .matcher(text)
                .results()
                .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
                .toList();
        if (blocks.isEmpty()) {
            throw new IllegalArgumentException("expected a PEM block that starts with -----BEGIN " + label + "-----");
        }
        return blocks;
    }
}
