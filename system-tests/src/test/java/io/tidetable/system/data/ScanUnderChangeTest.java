package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.RowPage;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.tools.input.Groups;
import io.tidetable.wire.Partitioning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Scans of six real nodes, while partitions change their owners. */
@Timeout(180)
class ScanUnderChangeTest {
    private static final int USERS = 500;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Tidetable client;
    private static int payments;

    @BeforeAll
    static void start() throws IOException {
        Path jar = LedgerJob.writeJar(folder.resolve("ledger.jar"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS
                        .withNodes(6)
                        .with("partitions", 24)
                        .with("job", jar));
        client = cluster.connect();
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void aScanKeepsItsEpochThoughItsPartitionsHaveMovedAndChanged() {
        long paid = payEveryone();
        try (Snapshot snapshot = client.snapshot()) {
            Run.on(cluster, "drain", "n2").json();
            for (int i = 0; i < 4; i++) payEveryone();
            assertThat(sums(snapshot)).hasSize(USERS).containsOnly(paid);
        } finally {
            client.admin().drain("n2", false);
        }
    }

    @Test
    void aReaderGetsEveryRowThoughAnOwnerDies() throws IOException {
        long paid = payEveryone();
        List<Long> sums = client.withSnapshot(snapshot -> {
            cluster.node("n4").kill();
            return sums(snapshot);
        });

        assertThat(sums).hasSize(USERS).containsOnly(paid);
        cluster.revive();
    }

    @Test
    void aReaderStartsAgainIfNoNodeHasItsEpochAnyMore() throws IOException {
        long paid = payEveryone();
        List<Long> epochs = new ArrayList<>();
        List<Long> sums = client.withSnapshot(snapshot -> {
            epochs.add(snapshot.epoch());
            if (epochs.size() == 1) {
                payEveryone();
                LocalNode.kill(cluster.nodes());
                cluster.revive();
            }
            return sums(snapshot);
        });
        assertThat(sums).hasSize(USERS).containsOnly(paid + 1);
        assertThat(epochs).hasSizeGreaterThan(1);
    }

    @Test
    void scansOfOneTableInOneSnapshotDoNotDisturbEachOther() {
        int visitors = 4000;
        Run.on(cluster, "job", "deploy", "--param", "extended=1").json();
        List<String> keys = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> i + "-".repeat(900))
                .filter(key -> Partitioning.of(1, key.getBytes(UTF_8), 24) == 0)
                .limit(visitors)
                .toList();
        Session session = client.session();
        Groups.inGroups(
                keys, 500, key -> session.updateAsync(Update.of("viewers", key).set("banned", "yes")));

        List<Integer> outer = new ArrayList<>();
        List<Integer> inner = new ArrayList<>();
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan("viewers", 1, page -> {
                outer.add(rowsOf(page));
                if (outer.size() == 1) snapshot.scan("viewers", 1, other -> inner.add(rowsOf(other)));
            });
        }
        assertThat(outer).hasSizeGreaterThan(1);
        assertThat(List.of(outer, inner))
                .allMatch(pages -> pages.stream().mapToInt(rows -> rows).sum() == visitors);
    }

    private static int rowsOf(RowPage page) {
        AtomicInteger rows = new AtomicInteger();
        page.forEach((_, _) -> rows.incrementAndGet());
        return rows.get();
    }

    /** Gives what each user has paid by now. */
    private static long payEveryone() {
        try (Producer producer = client.producer("payments")) {
            EventBatch batch = producer.newBatch();
            for (int user = 0; user < USERS; user++)
                batch.setString(0, "user-" + user).setLong(1, 1).endEvent();
            var _ = producer.send(batch);
            producer.flush();
        }
        return ++payments;
    }

    private static List<Long> sums(Snapshot snapshot) {
        List<Long> sums = new ArrayList<>();
        snapshot.scan("totals", 1, page -> page.forEach((_, row) -> sums.add(row.getLong("sum"))));
        return sums;
    }
}
