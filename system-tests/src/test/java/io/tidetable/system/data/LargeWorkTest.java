package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.FanOutJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One batch makes twenty times what a round keeps in memory, and one of its events would make 20 GB. */
@Timeout(300)
class LargeWorkTest {
    private static final Duration LONG = Duration.ofMinutes(2);
    private static final int POSTS = 8;
    private static final int READERS = 2000;
    private static final int GREEDY = 5;

    @TempDir
    private Path folder;

    @Test
    void theOtherEventsApplyInOrderInOneEpochThatReplaysAndLeavesNoSpillFile() throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 10)
                .with("epoch-size", "3MiB")
                .with("job", LedgerJob.writeJar(FanOutJob.class, folder.resolve("job.jar")));
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                Tidetable client = cluster.connect()) {
            long epoch;
            try (Producer producer = client.producer(ProducerOptions.of("posts"))) {
                EventBatch batch = producer.newBatch();
                for (int post = 1; post <= POSTS; post++)
                    batch.setString(0, "a" + post)
                            .setLong(1, post)
                            .setLong(2, READERS)
                            .setLong(3, post == GREEDY ? 1000 : 0)
                            .endEvent();
                var committed = producer.send(batch);
                await().atMost(LONG).until(() -> !spillFiles(cluster).isEmpty());
                producer.flush();
                epoch = committed.join();
            }
            assertTrails(client, epoch);
            assertThat(Run.on(cluster, "dead-letters", "list").json().toString())
                    .containsOnlyOnce("offset " + (GREEDY - 1) + " of stream");

            LocalNode.kill(cluster.nodes());
            cluster.revive();
            assertTrails(client, epoch);
            await().atMost(LONG).until(() -> spillFiles(cluster).isEmpty());
        }
    }

    private static void assertTrails(Tidetable client, long acknowledgedEpoch) {
        long trail =
                LongStream.rangeClosed(1, POSTS).filter(post -> post != GREEDY).reduce(0, FanOutJob::nextTrail);
        // A new session may be shown the epoch before, by an owner that has yet to hear of the commit.
        Session session = client.session();
        session.advanceTo(acknowledgedEpoch);
        for (int reader = 0; reader < READERS; reader += 37)
            assertThat(session.get("inboxes", "r" + reader).row().getLong("trail"))
                    .isEqualTo(trail);
        assertThat(session.get("authors", "a" + GREEDY).row()).isNull();
    }

    /** They have no names, so only their processes' lists of open files show them. */
    private static List<String> spillFiles(LocalCluster cluster) throws IOException {
        List<String> open = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
            try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/fd"))) {
                for (Path descriptor : descriptors) {
                    try {
                        open.add(Files.readSymbolicLink(descriptor).toString());
                    } catch (NoSuchFileException _) {
                        // It has been closed meanwhile.
                    }
                }
            }
        }
        return open.stream()
                .filter(file -> file.matches(".*/spill/.* \\(deleted\\)"))
                .toList();
    }
}
