package io.tidetable.net.auth;

import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The file of accounts: a header, then {@code NAME RIGHT,RIGHT SHA256} on each line. While an account's secret is being replaced,
 * its line ends in {@code OLDER,NEWER}.
 *
 * <p>Secrets are 256 random bits and never chosen by people, so a plain hash protects them, and is cheap enough to check
 * on every HTTP request.
 */
public final class AccountsFile {
    private static final String HEADER = "tidetable-accounts 1";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");
    private static final Pattern HASHES = Pattern.compile("\\p{XDigit}{64}(,\\p{XDigit}{64})?");
    private static final int SECRET_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** @param hashes of one or two secrets, in lower-case hexadecimal, the older first */
    record Entry(Account account, List<String> hashes) {
        /** The time taken does not depend on how much of the hash is right. */
        boolean accepts(String hash) {
            boolean found = false;
            for (String known : hashes)
                found |= MessageDigest.isEqual(
                        known.getBytes(StandardCharsets.US_ASCII), hash.getBytes(StandardCharsets.US_ASCII));
            return found;
        }
    }

    /** @param faults what is wrong with each line that cannot be used, by the line's first word */
    record Contents(Map<String, Entry> entries, SequencedMap<String, String> faults) {}

    private AccountsFile() {}

    /**
     * Adds an account, making the file if need be, readable by its owner alone.
     *
     * @return the new secret, which is stored nowhere
     * @throws IllegalArgumentException if the name is taken or not valid, or there are no rights
     */
    public static String add(Path file, String name, Set<Right> rights) throws IOException {
        return add(file, name, rights.stream().sorted().map(Grant::of).toList());
    }

    /** The same, with rights that may be limited. */
    public static String add(Path file, String name, List<Grant> rights) throws IOException {
        checkName(name);
        if (rights.isEmpty()) throw new IllegalArgumentException("account '" + name + "' needs at least one right");
        if (Files.notExists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            append(file, HEADER);
        }
        if (read(file).containsKey(name)) throw new IllegalArgumentException("account '" + name + "' exists already");
        String secret = newSecret();
        String labels = rights.stream().distinct().map(Grant::toString).collect(Collectors.joining(","));
        append(file, name + " " + labels + " " + hash(secret));
        return secret;
    }

    /**
     * Gives the account a second secret. Both work until {@link #dropOlderSecret}.
     *
     * @return the new secret, which is stored nowhere
     * @throws IllegalArgumentException if there is no such account, or it has two secrets
     */
    public static String addSecret(Path file, String name) throws IOException {
        List<String> hashes = hashesOf(file, name);
        if (hashes.size() > 1)
            throw new IllegalArgumentException("account '" + name
                    + "' has two secrets already: once no client uses the older, run 'secrets drop-secret'");
        String secret = newSecret();
        replaceHashes(file, name, hashes.getFirst() + "," + hash(secret));
        return secret;
    }

    /** @throws IllegalArgumentException if there is no such account, or it has only one secret */
    public static void dropOlderSecret(Path file, String name) throws IOException {
        List<String> hashes = hashesOf(file, name);
        if (hashes.size() < 2)
            throw new IllegalArgumentException(
                    "account '" + name + "' has only one secret: run 'secrets add-secret' first");
        replaceHashes(file, name, hashes.getLast());
    }

    /** Whether {@link #dropOlderSecret} would drop that one. */
    public static boolean isOlderSecret(Path file, String name, String secret) throws IOException {
        List<String> hashes = hashesOf(file, name);
        return hashes.size() > 1 && hashes.getFirst().equals(hash(secret));
    }

    private static List<String> hashesOf(Path file, String name) throws IOException {
        Entry entry = read(file).get(name);
        if (entry == null) throw new IllegalArgumentException("there is no account '" + name + "'");
        return entry.hashes();
    }

    /** Nodes may be reading the file, so they find the old text or the new. Latin-1 leaves the bytes of comments as they are. */
    private static void replaceHashes(Path file, String name, String hashes) throws IOException {
        Path real = file.toRealPath();
        String text = Files.readString(real, StandardCharsets.ISO_8859_1)
                .replaceFirst("(?m)^(\\h*" + Pattern.quote(name) + "\\h+\\S+\\h+)\\S+", "$1" + hashes);
        Path draft = Files.copy(
                real,
                real.resolveSibling(".draft-accounts"),
                StandardCopyOption.COPY_ATTRIBUTES,
                StandardCopyOption.REPLACE_EXISTING);
        Files.writeString(
                draft,
                text,
                StandardCharsets.ISO_8859_1,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(draft, real, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String newSecret() {
        byte[] random = new byte[SECRET_BYTES];
        RANDOM.nextBytes(random);
        return HexFormat.of().formatHex(random);
    }

    /** @throws IOException naming the first line that is wrong */
    static Map<String, Entry> read(Path file) throws IOException {
        Contents contents = readLeniently(file);
        if (!contents.faults().isEmpty())
            throw new IOException(contents.faults().firstEntry().getValue());
        return contents.entries();
    }

    /** @throws IOException if the file is missing or lacks the header, and so says nothing of any account */
    static Contents readLeniently(Path file) throws IOException {
        List<String> lines = TextFile.readAscii(file).lines().toList();
        if (lines.isEmpty() || !lines.getFirst().strip().equals(HEADER))
            throw new IOException(file + " does not start with '" + HEADER + "'");
        Map<String, Entry> entries = new HashMap<>();
        SequencedMap<String, String> faults = new LinkedHashMap<>();
        for (int i = 1; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (line.isEmpty() || line.startsWith("#")) continue;
            String[] words = line.split("\\s+", -1);
            try {
                if (entries.putIfAbsent(words[0], parse(words)) != null)
                    throw new IllegalArgumentException("the account is listed twice");
            } catch (IllegalArgumentException e) {
                faults.putIfAbsent(words[0], file + ", line " + (i + 1) + ": " + e.getMessage());
            }
        }
        return new Contents(entries, faults);
    }

    static String hash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java runtime has SHA-256", e);
        }
    }

    private static Entry parse(String[] words) {
        if (words.length != 3 || !HASHES.matcher(words[2]).matches())
            throw new IllegalArgumentException("expected a name, rights and a SHA-256 hash or two");
        checkName(words[0]);
        List<Grant> rights =
                Arrays.stream(words[1].split(",", -1)).map(Grant::parse).toList();
        return new Entry(
                Account.of(words[0], rights),
                List.of(words[2].toLowerCase(Locale.ROOT).split(",", -1)));
    }

    private static void checkName(String name) {
        if (!NAME.matcher(name).matches())
            throw new IllegalArgumentException("an account's name is 1 to 64 letters, digits and the signs _ . @ -");
        if (name.equals(Account.ANONYMOUS.name()))
            throw new IllegalArgumentException("the name '" + name + "' is kept for callers without credentials");
    }

    private static void append(Path file, String line) throws IOException {
        String text = TextFile.readAscii(file);
        String start = text.isEmpty() || text.endsWith("\n") ? "" : "\n";
        Files.writeString(file, start + line + "\n", StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }
}
