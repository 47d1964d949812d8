package io.tidetable.gateway.access;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Who may call a node, on any of its ports. Immutable. */
public final class Accounts {
    private static final byte[] NO_HASH = new byte[32];

    private final Map<String, AccountsFile.Entry> entries;
    private final boolean open;

    private Accounts(Map<String, AccountsFile.Entry> entries, boolean open) {
        this.entries = entries;
        this.open = open;
    }

    /** No accounts: every caller is {@link Account#ANONYMOUS}. Only for a node that listens on loopback alone. */
    public static Accounts openOnLoopback() {
        return new Accounts(Map.of(), true);
    }

    /**
     * @param openOnLoopback whether callers without credentials are {@link Account#ANONYMOUS}; only for a node that
     *     listens on loopback alone
     * @throws IOException naming the line, if the file is not an {@link AccountsFile}
     */
    public static Accounts load(Path file, boolean openOnLoopback) throws IOException {
        return new Accounts(AccountsFile.read(file), openOnLoopback);
    }

    /** These accounts, and one that is in no file. */
    public Accounts with(Account account, String secret) {
        Map<String, AccountsFile.Entry> more = new HashMap<>(entries);
        more.put(account.name(), new AccountsFile.Entry(account, AccountsFile.hash(secret)));
        return new Accounts(Map.copyOf(more), open);
    }

    /** Whether callers need no credentials. */
    public boolean isOpen() {
        return open;
    }

    /** An empty name means no credentials. The time taken does not depend on how much of the secret is right. */
    public Optional<Account> authenticate(String name, String secret) {
        if (name.isEmpty()) return open ? Optional.of(Account.ANONYMOUS) : Optional.empty();
        AccountsFile.Entry entry = entries.get(name);
        boolean matches = MessageDigest.isEqual(AccountsFile.hash(secret), entry == null ? NO_HASH : entry.hash());
        return matches && entry != null ? Optional.of(entry.account()) : Optional.empty();
    }
}
