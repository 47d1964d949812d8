package io.tidetable.node.security;

import static org.awaitility.Awaitility.await;

import io.tidetable.core.port.DamageLog;
import io.tidetable.gateway.access.Accounts;
import io.tidetable.gateway.access.AccountsFile;
import io.tidetable.gateway.access.Right;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AccountsWatcherTest {
    @Test
    @SuppressWarnings("try") // the watcher only needs to be open
    void aFileThatCannotBeUsedIsReportedAsDamage(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("accounts");
        AccountsFile.add(file, "ann", EnumSet.of(Right.READ));
        DamageLog damage = new DamageLog();

        try (var watcher = new AccountsWatcher(Accounts.load(file, false), file, damage)) {
            PrivateFiles.write(file, "half a line");

            await().atMost(Duration.ofSeconds(30)).until(() -> damage.count(DamageLog.Kind.ACCOUNTS) == 1);
        }
    }
}
