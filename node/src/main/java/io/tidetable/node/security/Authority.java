package io.tidetable.node.security;

import io.netty.util.NetUtil;
import io.tidetable.storage.io.Durably;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A cluster's own certificate authority, which signs its nodes' certificate and nothing else. The JDK's keytool does the
 * work, since Java has no API for making certificates.
 *
 * @param store a PKCS #12 file with the authority's key
 */
record Authority(Path store) {
    /** PEM texts. The key is PKCS #8. */
    record Issued(String authority, String certificate, String key) {}

    /** The format needs a password. It is the file's permissions that protect the key. */
    private static final String PASSWORD = "tidetable";

    private static final String AUTHORITY = "authority";
    private static final String NODE = "node";

    void found() throws IOException {
        // The tool makes a file that all can read, so it works in a folder that only the owner can enter.
        Path workshop = Files.createTempDirectory(store.toAbsolutePath().getParent(), ".draft");
        Path draft = workshop.resolve("authority.p12");
        String name = "CN=Tidetable authority " + Long.toHexString(new SecureRandom().nextLong());
        generate(draft, AUTHORITY, name, "-ext", "bc:critical=ca:true,pathlen:0", "-ext", "ku:critical=keyCertSign");
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
        Durably.replace(store, draft);
        Files.delete(workshop);
    }

    /** A certificate that serves, and calls other nodes, under any of these host names and IP addresses. */
    Issued issue(List<String> hosts) throws IOException, GeneralSecurityException {
        String names = "san=" + hosts.stream().map(Authority::name).collect(Collectors.joining(","));
        Path draft = Files.copy(store, store.resolveSibling(".draft.p12"), StandardCopyOption.REPLACE_EXISTING);
        try {
            generate(
                    draft,
                    NODE,
                    "CN=Tidetable node",
                    "-signer",
                    AUTHORITY,
                    "-ext",
                    names,
                    "-ext",
                    "eku=serverAuth,clientAuth");
            KeyStore keys = KeyStore.getInstance(draft.toFile(), PASSWORD.toCharArray());
            return new Issued(
                    pem("CERTIFICATE", keys.getCertificate(AUTHORITY).getEncoded()),
                    pem("CERTIFICATE", keys.getCertificate(NODE).getEncoded()),
                    pem("PRIVATE KEY", keys.getKey(NODE, PASSWORD.toCharArray()).getEncoded()));
        } finally {
            Files.delete(draft);
        }
    }

    private static String name(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) return "ip:" + host;
        if (host.matches("(\\*\\.)?[A-Za-z0-9.-]+")) return "dns:" + host;
        throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
    }

    /** Ten years from yesterday, so that a machine whose clock is behind accepts it too. */
    private static void generate(Path file, String alias, String subject, String... more) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair -keyalg EC -groupname secp256r1 -startdate -1d -validity 3653".split(" ")));
        command.addAll(
                List.of("-keystore", file.toString(), "-storepass", PASSWORD, "-alias", alias, "-dname", subject));
        command.addAll(List.of(more));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        keytool.getOutputStream().close();
        String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (keytool.onExit().join().exitValue() != 0)
            throw new IOException("cannot make a certificate: " + output.strip());
    }

    private static String pem(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
