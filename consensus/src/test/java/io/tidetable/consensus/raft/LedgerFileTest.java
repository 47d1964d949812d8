package io.tidetable.consensus.raft;

import static io.tidetable.consensus.raft.PlayedGroup.FOUNDERS;
import static io.tidetable.consensus.raft.PlayedGroup.RIVAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.Lines;
import io.tidetable.consensus.voters.Ledger;
import io.tidetable.consensus.voters.Position;
import io.tidetable.consensus.voters.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LedgerFileTest {
    @Test
    void theFirstVersionGetsItsNamesFromItsVotersAndFromTheLog(@TempDir Path folder) throws IOException {
        View known = new View(7, Position.base(1), FOUNDERS);
        CheckedFile.write(
                folder.resolve("ledger"),
                LedgerFile.VERSION_1,
                new LedgerFile.Version1(known, List.of(RIVAL.id(), 99L)));
        byte[] state = (Lines.RETIRE + "n5").getBytes(StandardCharsets.UTF_8);
        new Snapshots(folder.resolve("seat-0000000000000001")).write(new Snapshots.Snapshot(known, known, state));
        var host = new RatisHost(
                folder, new RatisHost.Shared(Lines::new, new Leadership(), (_, _, body, _) -> body, () -> {}));

        Ledger migrated = host.read().ledger();
        assertThat(migrated).isEqualTo(new Ledger(known, List.of(RIVAL.node(), "n5")));
        host.save(migrated);
        host.drop(1);
        assertThat(host.read().ledger()).isEqualTo(migrated);
    }
}
