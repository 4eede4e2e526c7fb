package io.ruthven.server.security;

import io.ruthven.client.config.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The built-in issuer of ECDSA P-256 certificates, for a cluster that does not use the firm's own. */
record CertificateAuthority(PrivateKeyEntry identity) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration LEAF_VALIDITY = Duration.ofDays(730);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    static CertificateAuthority generate() throws GeneralSecurityException, IOException {
        KeyPair keys = generateKeys();
        X500Principal name = new X500Principal("CN=Ruthven CA " + UUID.randomUUID());
        X509v3CertificateBuilder builder = startCertificate(name, name, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new CertificateAuthority(signCertificate(builder, keys, keys.getPrivate()));
    }

    /** Issues a key and certificate. It can authenticate a server only if {@code hosts} is not empty. */
    PrivateKeyEntry issueIdentity(String commonName, List<String> hosts) throws GeneralSecurityException, IOException {
        X509Certificate issuer = (X509Certificate) identity.getCertificate();
        KeyPair keys = generateKeys();
        KeyPurposeId[] purposes = hosts.isEmpty()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
        X500Principal subject = new X500Principal("CN=" + commonName);
        X509v3CertificateBuilder builder = startCertificate(
                        issuer.getSubjectX500Principal(), subject, keys, LEAF_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
        if (!hosts.isEmpty()) {
            GeneralName[] names = hosts.stream()
                    .map(host -> new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        return signCertificate(builder, keys, identity.getPrivateKey());
    }

    static String formatCertificate(PrivateKeyEntry identity) throws GeneralSecurityException {
        return Pem.formatBlock(Pem.CERTIFICATE, identity.getCertificate().getEncoded());
    }

    static String formatIdentity(PrivateKeyEntry identity) throws GeneralSecurityException {
        return formatCertificate(identity)
                + Pem.formatBlock(Pem.PRIVATE_KEY, identity.getPrivateKey().getEncoded());
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        Date notBefore = Date.from(now.minus(CLOCK_SKEW_ALLOWANCE));
        Date notAfter = Date.from(now.plus(validity));
        BigInteger serialNumber = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(issuer, serialNumber, notBefore, notAfter, subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static PrivateKeyEntry signCertificate(X509v3CertificateBuilder builder, KeyPair keys, PrivateKey issuerKey)
            throws GeneralSecurityException {
        try {
            X509Certificate certificate = new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
            return new PrivateKeyEntry(keys.getPrivate(), new X509Certificate[] {certificate});
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }
}
