package io.tidetable.node.security;

import io.tidetable.consensus.ControlConfig;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.storage.io.Durably;
import io.tidetable.storage.io.Presence;
import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * A cluster's secrets, the same on every node. A node reads all but the authority's key and the admin's credentials,
 * which can stay with the operator.
 */
public record SecretsFolder(Path folder) {
    private static final String ADMIN = "admin";
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");

    /**
     * Makes the secrets of a new cluster, with one account that has every right.
     *
     * @param hosts the names and IP addresses by which nodes are reached, beside loopback
     */
    public void create(List<String> hosts) throws IOException, GeneralSecurityException {
        if (exists())
            throw new IOException(folder + " holds a cluster's secrets already, and new ones would lock its nodes out");
        PrivateFiles.createFolder(folder);
        SecretsFolder draft = new SecretsFolder(Files.createTempDirectory(folder, ".draft"));
        try {
            for (Path file : files()) {
                if (Presence.exists(file))
                    throw new IOException(file + " is there already, and may be the only copy: name an empty folder");
            }
            draft.fill(hosts);
            for (Path file : draft.files()) Durably.replace(folder.resolve(file.getFileName()), file);
        } finally {
            for (Path file : draft.files()) Files.deleteIfExists(file);
            Files.delete(draft.folder);
        }
    }

    /** The cluster's secret comes last, since it marks the folder as complete. */
    private List<Path> files() {
        return List.of(
                signer().store(),
                authority(),
                certificate(),
                key(),
                accounts(),
                adminCredentials(),
                clusterSecretFile());
    }

    private void fill(List<String> hosts) throws IOException, GeneralSecurityException {
        signer().found();
        certify(hosts);
        String secret = AccountsFile.add(accounts(), ADMIN, EnumSet.allOf(Right.class));
        PrivateFiles.write(adminCredentials(), ADMIN + ":" + secret + "\n");
        byte[] random = new byte[ClusterSecret.BYTES];
        new SecureRandom().nextBytes(random);
        PrivateFiles.write(clusterSecretFile(), HexFormat.of().formatHex(random) + "\n");
    }

    /** Replaces the nodes' certificate with one for these hosts. Nodes that still have the old one stay trusted. */
    public void certify(List<String> hosts) throws IOException, GeneralSecurityException {
        if (!Presence.exists(signer().store()))
            throw new IOException(
                    signer().store()
                            + " is missing: run this on the folder that 'secrets create' made, or ask your own authority for a certificate");
        Authority.Issued node = signer().issue(Stream.concat(hosts.stream(), LOOPBACK.stream())
                .distinct()
                .toList());
        // The file may list further authorities, while the cluster changes from one to another.
        if (!Presence.exists(authority())) PrivateFiles.write(authority(), node.authority());
        PrivateFiles.write(certificate(), node.certificate());
        PrivateFiles.write(key(), node.key());
    }

    /** @throws IOException if the operator's own credentials would stop working */
    public void dropOlderSecret(String account) throws IOException {
        if (Presence.exists(adminCredentials())) {
            String own = TextFile.read(adminCredentials()).strip();
            if (own.startsWith(account + ":")
                    && AccountsFile.isOlderSecret(accounts(), account, own.substring(account.length() + 1)))
                throw new IOException(adminCredentials()
                        + " holds the secret that would be dropped: put the new credentials there first");
        }
        AccountsFile.dropOlderSecret(accounts(), account);
    }

    public boolean exists() throws IOException {
        return Presence.exists(clusterSecretFile());
    }

    /** @throws IOException if the folder lacks a secret that nodes need, or other users can read one */
    public SecretsFolder checked() throws IOException {
        if (!exists())
            throw new IOException(folder + " holds no cluster's secrets: make them with 'tidetable secrets create'");
        for (Path file : List.of(clusterSecretFile(), key(), accounts())) PrivateFiles.checked(file);
        return this;
    }

    /**
     * Other nodes check no host name, so such a node would join, and get partitions that no Java client could reach.
     *
     * @throws IOException if the nodes' certificate lacks the host
     */
    public void checkCertifies(Identity identity, String host) throws IOException {
        if (!CertifiedHosts.of(identity.chain().getFirst()).cover(host))
            throw new IOException(
                    certificate() + " is not valid for " + host
                            + ", so clients would refuse this node: make one for all hosts, as with 'tidetable secrets certify'");
    }

    public ClusterSecret clusterSecret() throws IOException {
        String text = TextFile.read(clusterSecretFile()).strip();
        if (!text.matches("[0-9a-f]{" + 2 * ClusterSecret.BYTES + "}"))
            throw new IOException(clusterSecretFile() + " is damaged");
        return new ClusterSecret(HexFormat.of().parseHex(text));
    }

    public ControlConfig.Tls controlTls() throws IOException {
        return new ControlConfig.Tls(new LiveIdentity(Identity.read(this)).context());
    }

    /** The certificate that clients trust. It is no secret. */
    public Path authority() {
        return folder.resolve("authority.pem");
    }

    public Path certificate() {
        return folder.resolve("node.pem");
    }

    public Path key() {
        return folder.resolve("node.key");
    }

    public Path accounts() {
        return folder.resolve("accounts");
    }

    /** One line, {@code ACCOUNT:SECRET}. */
    public Path adminCredentials() {
        return folder.resolve("admin.credentials");
    }

    private Authority signer() {
        return new Authority(folder.resolve("authority.p12"));
    }

    private Path clusterSecretFile() {
        return folder.resolve("cluster.secret");
    }
}
