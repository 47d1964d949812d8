package io.tidetable.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    @Test
    @SuppressWarnings("try")
    void aFileThatIsOpenToOthersAndHasFaultyLinesTakesAccessAwayAndGrantsNone(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("accounts");
        Map<String, String> secrets = new HashMap<>();
        for (String name : List.of("leaver", "rotated", "demoted", "mistyped", "steady"))
            secrets.put(name, AccountsFile.add(file, name, EnumSet.of(Right.READ, Right.UPDATE)));
        Accounts accounts = Accounts.load(file, false);
        Files.writeString(file, Files.readString(file).replaceAll("(leaver|rotated) .*\n", ""));
        AccountsFile.add(file, "rotated", EnumSet.of(Right.READ));
        secrets.put("joiner", AccountsFile.add(file, "joiner", EnumSet.of(Right.READ)));
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("demoted read,update", "demoted read,admin")
                        .replace("mistyped read", "mistyped raed"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

        try (var watcher = new AccountsWatcher(accounts, file, new DamageLog())) {
            await().atMost(Duration.ofSeconds(10))
                    .untilAsserted(() -> assertThat(secrets.keySet().stream()
                                    .flatMap(name ->
                                            accounts
                                                    .authenticate(name, secrets.get(name), new EmbeddedChannel())
                                                    .stream()))
                            .containsExactlyInAnyOrder(
                                    new Account("demoted", Set.of(Right.READ)),
                                    new Account("mistyped", Set.of(Right.READ, Right.UPDATE)),
                                    new Account("steady", Set.of(Right.READ, Right.UPDATE))));
        }
    }
}
