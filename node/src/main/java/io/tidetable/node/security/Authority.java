package io.tidetable.node.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority, which signs its nodes' certificate and nothing else. */
final class Authority {
    /** A certificate and its key, as PEM text. */
    record Pem(String certificate, String key) {}

    private static final Duration LIFE = Duration.ofDays(3650);
    /** Machines whose clocks are behind must accept a new certificate too. */
    private static final Duration BACKDATED = Duration.ofDays(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private Authority() {}

    static Pem found() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Name name = new X500Name("CN=Tidetable authority " + Long.toHexString(RANDOM.nextLong()));
        X509v3CertificateBuilder draft = draft(name, name, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return sign(draft, keys, keys.getPrivate());
    }

    /** A certificate that serves, and calls other nodes, under any of these host names and IP addresses. */
    static Pem issue(Path authority, Path authorityKey, Collection<String> hosts)
            throws IOException, GeneralSecurityException {
        X509CertificateHolder issuer = read(authority, X509CertificateHolder.class);
        KeyPair keys = newKeys();
        GeneralName[] names = hosts.stream().map(Authority::name).toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(issuer.getSubject(), new X500Name("CN=Tidetable node"), keys)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        return sign(draft, keys, new JcaPEMKeyConverter().getPrivateKey(read(authorityKey, PrivateKeyInfo.class)));
    }

    private static GeneralName name(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host))
            return new GeneralName(GeneralName.iPAddress, host);
        if (!host.matches("(\\*\\.)?[A-Za-z0-9.-]+"))
            throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(120, RANDOM),
                        Date.from(now.minus(BACKDATED)),
                        Date.from(now.plus(LIFE)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static Pem sign(X509v3CertificateBuilder draft, KeyPair keys, PrivateKey signer)
            throws IOException, GeneralSecurityException {
        try {
            return new Pem(
                    pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))),
                    pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("cannot sign with the authority's key: " + e.getMessage(), e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String pem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object value = parser.readObject();
            if (type.isInstance(value)) return type.cast(value);
            throw new IOException(file + " is not the PEM file that was made for it");
        }
    }
}
