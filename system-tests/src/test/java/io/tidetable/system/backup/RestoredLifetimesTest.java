package io.tidetable.system.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When restored rows expire, if their job's TTL has changed or the job was paused. */
@Timeout(300)
class RestoredLifetimesTest {
    private static final LocalCluster.Options SMALL =
            LocalCluster.Options.DEFAULTS.with("partitions", 2).with("interval", "100ms");

    /** Carts last for {@code seconds}, or for good. */
    public static final class Carts implements Job {
        @Override
        public void define(JobBuilder job) {
            var carts = job.table("carts");
            long seconds = job.intParameter("seconds", 0);
            if (seconds > 0) carts.expireAfter(Duration.ofSeconds(seconds));
            var items = carts.integer("items");
            var events = job.source("events");
            events.keyBy(events.key("user")).fold("fill", carts, (_, row, _) -> row.add(items, 1));
            carts.timer("due").onFire("close", (_, row, _) -> row.add(items, 1));
        }
    }

    @TempDir
    Path folder;

    @Test
    void restartingLifetimesOnlyEverPutsADeadlineOff() throws IOException {
        Map<String, Long> before;
        try (var first = startFirst()) {
            write(first, "lasting", "items=1");
            setTtl(first, 7200);
            write(first, "long", "items=1");
            setTtl(first, 3600);
            write(first, "usual", "items=1");
            before = deadlines(first);
            Run.on(first, "backup", folder.resolve("backup")).json();
        }
        try (var second = LocalCluster.start(folder.resolve("second"), SMALL)) {
            Run.on(second, "restore", folder.resolve("backup"), "--restart-lifetimes")
                    .json();
            Map<String, Long> after = deadlines(second);
            assertThat(after).containsEntry("lasting", Deadlines.NEVER).containsEntry("long", before.get("long"));
            assertThat(after.get("usual")).isGreaterThan(before.get("usual"));
        }
    }

    @Test
    void aTimerThatAPauseHeldBackRenewsItsRowFromItsFiring() throws IOException {
        Map<String, Long> before;
        try (var first = startFirst()) {
            setTtl(first, 15);
            Run.on(first, "job", "pause", "main").json();
            write(first, "ann", "due=" + (System.currentTimeMillis() + 8000));
            before = deadlines(first);
            setTtl(first, 3600);
            Run.on(first, "backup", folder.resolve("backup")).json();
        }
        long deadline = Collections.max(before.values());
        try (var second = LocalCluster.start(folder.resolve("second"), SMALL)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> System.currentTimeMillis() > deadline + 1000);
            Run restore = Run.on(second, "restore", folder.resolve("backup"));
            restore.json();
            Run.on(second, "job", "resume", "main").json();
            await().atMost(Duration.ofMinutes(1)).until(() -> !deadlines(second).equals(before));
            assertThat(deadlines(second).get("ann")).isGreaterThan(deadline + 3_600_000);
            assertThat(restore.err()).doesNotContain("have expired");
        }
    }

    private LocalCluster startFirst() throws IOException {
        return LocalCluster.start(
                folder.resolve("first"), SMALL.with("job", LedgerJob.writeJar(Carts.class, folder.resolve("job.jar"))));
    }

    private static void setTtl(LocalCluster cluster, int seconds) {
        Run.on(cluster, "job", "deploy", "--param", "seconds=" + seconds).json();
    }

    private static void write(LocalCluster cluster, String key, String field) {
        Run.on(cluster, "update", "carts", key, "--set", field).json();
    }

    private static Map<String, Long> deadlines(LocalCluster cluster) throws IOException {
        Map<String, Long> deadlines = new ConcurrentHashMap<>();
        try (Tidetable client = cluster.connect();
                Snapshot snapshot = client.snapshot()) {
            snapshot.scanWithDeadlines(
                    "carts",
                    1,
                    page -> page.forEach(
                            (key, row) -> deadlines.put(new String(key, UTF_8), row.getLong(Deadlines.FIELD.name()))));
        }
        return deadlines;
    }
}
