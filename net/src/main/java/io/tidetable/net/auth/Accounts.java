package io.tidetable.net.auth;

import io.netty.channel.Channel;
import io.tidetable.wire.batch.StreamNotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who may call a node, on any of its ports. Safe to share between threads. */
public final class Accounts {
    /** The streams in which {@code ingest} lists a source's files, and {@code import} notes expiries, for all accounts. */
    private static final Pattern SHARED_LISTS =
            Pattern.compile("(file-(first|firsts|path)|stdin-unfinished|import-first)-");

    private static final AccountsFile.Entry NOBODY = new AccountsFile.Entry(Account.ANONYMOUS, List.of("-".repeat(64)));

    private record Watch(String account, String hash, Channel connection) {}

    private final boolean open;
    private final Map<String, AccountsFile.Entry> builtIn = new ConcurrentHashMap<>();
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
    private volatile Map<String, AccountsFile.Entry> entries = Map.of();

    private Accounts(boolean open) {
        this.open = open;
    }

    /** Nobody may call until an account is added. */
    public static Accounts none() {
        return new Accounts(false);
    }

    /** No accounts: every caller is {@link Account#ANONYMOUS}. Only for a node that listens on loopback alone. */
    public static Accounts openOnLoopback() {
        return new Accounts(true);
    }

    /**
     * @param openOnLoopback whether callers without credentials are {@link Account#ANONYMOUS}; only for a node that
     *     listens on loopback alone
     * @throws IOException naming the line, if the file is not an {@link AccountsFile}
     */
    public static Accounts load(Path file, boolean openOnLoopback) throws IOException {
        Accounts accounts = new Accounts(openOnLoopback);
        accounts.reload(file);
        return accounts;
    }

    /** Adds an account that is in no file. */
    public synchronized Accounts with(Account account, String secret) {
        builtIn.put(account.name(), new AccountsFile.Entry(account, List.of(AccountsFile.hash(secret))));
        replace(entries);
        return this;
    }

    /**
     * Takes the file as it is now, and ends each connection whose account is gone, has other rights, or has lost the secret that it used.
     *
     * @return the names of the accounts that are new, gone or changed
     * @throws IOException naming the line, if the file is not an {@link AccountsFile}; nothing then changes
     */
    public synchronized Set<String> reload(Path file) throws IOException {
        return change(AccountsFile.read(file));
    }

    /**
     * Follows a file that cannot be trusted, as far as it takes access away. An account goes if the file does not name it
     * or gives it none of its secrets, and loses the rights and the secret that the file leaves out. An account whose only line is faulty stays.
     *
     * @return the names of the accounts that are gone or changed
     * @throws IOException if the file is missing or lacks its header; nothing then changes
     */
    public synchronized Set<String> revokeBy(Path file) throws IOException {
        AccountsFile.Contents contents = AccountsFile.readLeniently(file);
        Map<String, AccountsFile.Entry> kept = new HashMap<>();
        entries.forEach((name, entry) -> {
            AccountsFile.Entry listed = contents.entries().get(name);
            if (listed == null) {
                if (contents.faults().containsKey(name)) kept.put(name, entry);
            } else {
                List<String> hashes = entry.hashes().stream()
                        .filter(listed.hashes()::contains)
                        .toList();
                if (!hashes.isEmpty())
                    kept.put(name, new AccountsFile.Entry(entry.account().narrowedTo(listed.account()), hashes));
            }
        });
        return change(kept);
    }

    private Set<String> change(Map<String, AccountsFile.Entry> listed) {
        Map<String, AccountsFile.Entry> before = entries;
        replace(listed);
        Set<String> changed = Stream.concat(before.keySet().stream(), entries.keySet().stream())
                .filter(name -> !Objects.equals(before.get(name), entries.get(name)))
                .collect(Collectors.toCollection(TreeSet::new));
        for (Watch watch : watches) {
            if (!changed.contains(watch.account)) continue;
            AccountsFile.Entry now = entries.getOrDefault(watch.account, NOBODY);
            if (!now.accepts(watch.hash)
                    || !now.account()
                            .equals(before.getOrDefault(watch.account, NOBODY).account())) {
                var _ = watch.connection.close();
            }
        }
        return changed;
    }

    /**
     * Logs a connection in. It is closed once the account is gone, has other rights or has lost that secret, so nothing that the connection
     * has begun outlasts its login. An empty name means no credentials. The time taken does not depend on how much of the secret is right.
     */
    public Optional<Account> authenticate(String name, String secret, Channel connection) {
        if (name.isEmpty()) return open ? Optional.of(Account.ANONYMOUS) : Optional.empty();
        Watch watch = new Watch(name, AccountsFile.hash(secret), connection);
        if (accountOf(watch).isEmpty()) return Optional.empty();
        if (watches.add(watch)) connection.closeFuture().addListener(_ -> watches.remove(watch));
        // A reload since the first look may have missed the watch.
        return accountOf(watch);
    }

    /**
     * The account that owns a stream once that caller has moved it on, or "" for none. It is empty if the caller may not do that.
     * A stream belongs to the first account that sends to it, for as long as that account exists.
     */
    public Optional<String> nextOwner(Account caller, String stream, String owner) {
        if (entries.containsKey(owner))
            return owner.equals(caller.name()) || caller.may(Right.ADMIN) ? Optional.of(owner) : Optional.empty();
        // The built-in streams need a second right, and all who have that right share them.
        boolean claims = entries.containsKey(caller.name())
                && !builtIn.containsKey(caller.name())
                && !SHARED_LISTS.matcher(stream).lookingAt()
                && StreamNotes.subjectOf(stream).isEmpty()
                && Right.alsoNeededFor("", stream).isEmpty();
        return Optional.of(claims ? caller.name() : owner);
    }

    /** Whether callers need no credentials. */
    public boolean isOpen() {
        return open;
    }

    private Optional<Account> accountOf(Watch login) {
        AccountsFile.Entry entry = entries.getOrDefault(login.account, NOBODY);
        return entry.accepts(login.hash) ? Optional.of(entry.account()) : Optional.empty();
    }

    private void replace(Map<String, AccountsFile.Entry> listed) {
        Map<String, AccountsFile.Entry> all = new HashMap<>(listed);
        all.putAll(builtIn);
        entries = Map.copyOf(all);
    }
}
