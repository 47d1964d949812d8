package io.tidetable.node.security;

import io.tidetable.core.port.DamageLog;
import io.tidetable.gateway.access.Accounts;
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
            // An account that the operator has just removed still works, which a line in the log alone would not bring
            // to notice.
            if (!e.toString().equals(trouble)) {
                AUDIT.warn("the accounts stay as they were: {}", e.toString());
                damage.found(
                        DamageLog.Kind.ACCOUNTS, "the accounts file cannot be used, so the accounts stay as they were");
            }
            trouble = e.toString();
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
