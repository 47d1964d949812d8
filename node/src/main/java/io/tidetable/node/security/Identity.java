package io.tidetable.node.security;

import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * A node's certificate and key, and the authorities that it trusts, as they were on disk at one moment.
 *
 * @param chain the node's own certificate first
 */
public record Identity(List<X509Certificate> chain, PrivateKey key, List<X509Certificate> authorities) {
    private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

    /** @throws IOException saying what to mend, unless nodes with these files could serve and call one another */
    public static Identity read(SecretsFolder secrets) throws IOException {
        List<X509Certificate> chain = certificates(secrets.certificate());
        var identity = new Identity(chain, keyOf(chain.getFirst(), secrets), certificates(secrets.authority()));
        identity.check(secrets);
        return identity;
    }

    /** When the first certificate of the chain expires. */
    public Instant expiry() {
        return chain.stream()
                .map(Identity::expiryOf)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** When the authority that has signed the chain expires. */
    public Instant authorityExpiry() {
        return authorities.stream()
                .filter(authority -> chain.stream()
                        .anyMatch(
                                signed -> signed.getIssuerX500Principal().equals(authority.getSubjectX500Principal())))
                .map(Identity::expiryOf)
                .max(Comparator.naturalOrder())
                .orElseGet(this::expiry);
    }

    /** Whether every node that works with the earlier identity is sure to work with this one. */
    boolean onlyRenews(Identity earlier) {
        return authorities.containsAll(earlier.authorities) && signers().equals(earlier.signers());
    }

    X509ExtendedTrustManager trust() {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (int i = 0; i < authorities.size(); i++)
                store.setCertificateEntry("authority " + i, authorities.get(i));
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new AssertionError("every Java runtime can trust a certificate", e);
        }
    }

    /** By their keys, since a new authority may have an old one's name. */
    private List<X509Certificate> signers() {
        return authorities.stream()
                .filter(authority -> chain.stream().anyMatch(signed -> isSigned(signed, authority)))
                .toList();
    }

    private static boolean isSigned(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private void check(SecretsFolder secrets) throws IOException {
        Instant now = Instant.now();
        Instant start = chain.getFirst().getNotBefore().toInstant();
        if (expiry().isBefore(now)) throw new IOException(secrets.certificate() + " expired at " + expiry());
        if (start.isAfter(now))
            throw new IOException(
                    secrets.certificate() + " is not valid before " + start + ", and this clock says " + now);
        if (!suitsAllClients(chain.getFirst().getPublicKey()))
            throw new IOException(secrets.certificate()
                    + " needs an RSA key, or an EC key on P-256 or P-384, since some clients offer no others");
        if (signers().isEmpty())
            throw new IOException(
                    "%s is signed by no authority in %s: add its authority to that file first, on all nodes and clients"
                            .formatted(secrets.certificate(), secrets.authority()));
        if (authorityExpiry().isBefore(now))
            throw new IOException("the authority in " + secrets.authority() + " expired at " + authorityExpiry());
        try {
            X509ExtendedTrustManager trust = trust();
            // TLS 1.3 names no key exchange.
            trust.checkServerTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
            trust.checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
        } catch (CertificateException e) {
            throw new IOException(
                    secrets.certificate() + " must be valid for servers and for clients (serverAuth, clientAuth): "
                            + e.getMessage(),
                    e);
        }
    }

    static boolean suitsAllClients(PublicKey key) {
        return key instanceof ECPublicKey curve
                ? List.of(256, 384)
                        .contains(curve.getParams().getCurve().getField().getFieldSize())
                : key.getAlgorithm().equals("RSA");
    }

    private static Instant expiryOf(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    private static List<X509Certificate> certificates(Path pem) throws IOException {
        try (InputStream in = Files.newInputStream(pem)) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) throw new IOException(pem + " holds no certificate");
            return found;
        } catch (CertificateException e) {
            throw new IOException(pem + " is damaged: " + e.getMessage(), e);
        }
    }

    private static PrivateKey keyOf(X509Certificate certificate, SecretsFolder secrets) throws IOException {
        Matcher pem = PKCS8.matcher(TextFile.read(PrivateFiles.checked(secrets.key())));
        if (!pem.find())
            throw new IOException(secrets.key()
                    + " is not a PKCS #8 key without a password: convert it with 'openssl pkcs8 -topk8 -nocrypt'");
        String foreign = secrets.key() + " is not the key of " + secrets.certificate();
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            PrivateKey key = KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1))));
            Signature signature = Signature.getInstance(
                    switch (algorithm) {
                        case "RSA" -> "SHA256withRSA";
                        case "EC" -> "SHA256withECDSA";
                        default -> algorithm;
                    });
            signature.initSign(key);
            byte[] proof = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (signature.verify(proof)) return key;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(foreign + ": " + e.getMessage(), e);
        }
        throw new IOException(foreign);
    }
}
