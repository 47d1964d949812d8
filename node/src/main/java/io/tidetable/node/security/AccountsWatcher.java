package io.tidetable.node.security;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.net.auth.Accounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the accounts in line with their file, so that adding or removing one needs no restart. */
public final class AccountsWatcher implements AutoCloseable {
    private static final Logger AUDIT = LoggerFactory.getLogger("audit");

    private final Accounts accounts;
    private final Path file;
    private final DamageLog damage;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("accounts").daemon().factory());
    private String trouble = "";

    public AccountsWatcher(Accounts accounts, Path file, DamageLog damage) {
        this.accounts = accounts;
        this.file = file;
        this.damage = damage;
        var _ = thread.scheduleWithFixedDelay(this::reload, 1, 1, TimeUnit.SECONDS);
    }

    private void reload() {
        try {
            Set<String> changed = accounts.reload(PrivateFiles.checked(file));
            if (!changed.isEmpty()) AUDIT.info("accounts added, changed or removed: {}", changed);
            trouble = "";
        } catch (IOException e) {
            if (!e.toString().equals(trouble)) {
                AUDIT.warn("the accounts file grants nothing new until it is mended: {}", e.toString());
                damage.found(DamageLog.Kind.ACCOUNTS, "the accounts file is faulty, so it grants nothing new");
            }
            trouble = e.toString();
            revoke();
        }
    }

    /** An operator who removes an account and slips elsewhere in the same edit has still removed it. */
    private void revoke() {
        try {
            Set<String> changed = accounts.revokeBy(file);
            if (!changed.isEmpty()) AUDIT.info("accounts removed or left with fewer rights: {}", changed);
        } catch (IOException _) {
            // The file is missing or is no accounts file, which has been reported.
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
