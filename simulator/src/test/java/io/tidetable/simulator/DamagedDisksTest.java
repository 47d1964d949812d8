package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.simulator.world.Server;
import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DamagedDisksTest extends Script {
    /** Leaves checkpoints and lineage on every disk, and nothing under way. */
    private void fill() {
        work();
        world.timeline.runFor(2 * SECOND);
        quieten();
    }

    private static void overwrite(Server server, String names) {
        try (Disk disk = server.drive().mount()) {
            for (String name : disk.list()) {
                if (!name.matches(names)) continue;
                try (Disk.File file = disk.open(name)) {
                    file.write(disk.allocate((int) file.size()), 0);
                    file.sync();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Server> replicaSet() {
        return state.placement(partition(ACCOUNT)).assigned().names().stream()
                .map(world::serverAt)
                .toList();
    }

    private void assertNothingLost() {
        trial.settle(Set.of());
        trial.judge();
    }

    @Test
    void aRunningNodesOverwrittenFilesAreMadeAnewSoTwoOtherDisksCanBeLostAMinuteLater() {
        fill();
        List<Server> replicaSet = replicaSet();

        overwrite(replicaSet.getLast(), "lineage-.*|checkpoint-.*|journal-.*|cluster");
        world.timeline.runFor(60 * SECOND);

        assertThat(status().healthy()).isTrue();
        assertThat(status().problems())
                .anyMatch(notice -> notice.startsWith(replicaSet.getLast() + ": damage was found"));
        assertThat(world.trace.tally()).doesNotContainKey(Server.RESTARTS);
        world.servers.forEach(Server::cutPower);
        replicaSet
                .subList(0, 2)
                .forEach(server -> server.swapDrive(server.drive().blank()));
        serve();
        assertNothingLost();
    }

    @Test
    void whenEveryCopyIsOverwrittenTheOwnersMemoryRepairsThem() {
        fill();

        world.servers.forEach(server -> overwrite(server, "lineage-.*|checkpoint-.*"));
        world.timeline.runFor(60 * SECOND);

        restartAll();
        assertNothingLost();
    }

    @Test
    void filesThatARestartMissesAreReported() throws IOException {
        fill();
        Server victim = replicaSet().getLast();
        world.servers.forEach(Server::cutPower);
        try (Disk disk = victim.drive().mount()) {
            for (String name : disk.list()) if (name.matches("lineage-.*|checkpoint-.*")) disk.delete(name);
        }

        serve();
        assertNothingLost();

        assertThat(victim.damage.count(DamageLog.Kind.COPY)).isPositive();
        assertThat(world.servers)
                .filteredOn(server -> server.damage.count() > 0)
                .containsExactly(victim);
    }

    @Test
    void theLastCopiesOutliveTheLossOfTheirMarks() throws IOException {
        fill();
        world.servers.forEach(Server::cutPower);
        for (Server server : replicaSet()) rename(server, "cluster", "moved");
        List<Server> unmarked = replicaSet();

        world.servers.forEach(Server::start);
        world.timeline.runFor(30 * SECOND);
        assertThat(status().problems()).anyMatch(notice -> notice.contains("files are set aside"));

        unmarked.forEach(Server::kill);
        for (Server server : unmarked) rename(server, "moved", "cluster");
        serve();
        assertNothingLost();
        assertThat(status().problems()).noneMatch(notice -> notice.contains("unreadable files are set aside"));
    }

    private static void rename(Server server, String from, String to) throws IOException {
        try (Disk disk = server.drive().mount()) {
            disk.rename(from, to);
            disk.syncFolder();
        }
    }
}
