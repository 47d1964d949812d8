package io.tidetable.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.node.Station;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.backup.BackupPlace;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.codec.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of 0.8.0 may back up, and erase in, only the jobs whose rows it understands. */
@Timeout(60)
class EarlierToolsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"t:history:log", "t:index:email", "t:fill:by_country", "t:window:hour"})
    void aTableOfANewKindNeedsANewClient(String table) throws IOException {
        assertNeedsANewClient(catalogWith(table));
    }

    @Test
    void soDoesAJoin() throws IOException {
        assertNeedsANewClient(catalogWith("recent").declaring(job -> job.joinTables.add("recent")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t:held:watch", "output:bans"})
    void theTablesThatItKnowsDoNot(String table) throws IOException {
        assertThat(replies(Format.V7, catalogWith(table))).hasOnlyElementsOfType(Reply.Done.class);
    }

    private void assertNeedsANewClient(Catalog catalog) throws IOException {
        assertThat(replies(Format.V7, catalog))
                .allMatch(reply -> reply instanceof Reply.Refused refused
                        && refused.message().contains("a client of 0.8"));
        assertThat(replies(Format.CURRENT, catalog)).hasOnlyElementsOfType(Reply.Done.class);
    }

    private static Catalog catalogWith(String table) {
        return new Catalog(1, List.of(new Catalog.Table(table, List.of(), 0)), List.of());
    }

    /** To an erasure, to a backup that writes its files itself, and to one that has the nodes write them. */
    private List<Reply> replies(Format format, Catalog catalog) throws IOException {
        Path accounts = Files.createTempDirectory(folder, "secrets").resolve("accounts");
        String secret = AccountsFile.add(accounts, "root", Set.of(Right.READ, Right.ADMIN));
        var setup = new Station.Setup();
        setup.accounts = Accounts.load(accounts, true);
        setup.catalog = Optional.of(catalog);
        var keys = new BackupTask.SaveKeys(new BackupPart(List.of(0), List.of(), ""), "data", 1);
        try (var station = new Station(setup);
                var client = new RawClient(station.port())) {
            client.helloIn(format, "root", secret);
            return List.of(
                    client.call(new AdminRequest.GetKeyFields(3)),
                    client.call(new Request.ScanKeys(1, 0, 0, 1)),
                    client.call(new Request.RunBackupTask(2, 1, new BackupPlace.Folder("/backups"), keys)));
        }
    }
}
