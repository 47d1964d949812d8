package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While a node is paused, the others read its partitions beside their own. */
class PausedReaderTest extends KafkaFixture {
    private static final int PARTITIONS = 10;

    private long sent;

    @Test
    void onlyItsShareMovesAndEachRecordCountsOnce() throws Exception {
        broker.createTopic(topic, PARTITIONS);
        deploy();
        sendAndAwait();
        String controller = client.status().join().controller();
        List<LocalNode> others = cluster.nodes().stream()
                .filter(node -> !node.id().equals(controller))
                .toList();
        LocalNode paused = others.getFirst();
        LocalNode bystander = others.getLast();
        Set<Path> own = readerThreads(bystander);
        assertThat(own).isNotEmpty();

        for (int turn = 0; turn < 2; turn++) {
            signal("STOP", paused);
            try {
                sendAndAwait();
                awaitStale(false);
            } finally {
                signal("CONT", paused);
            }
            soon().until(() -> client.status().join().healthy());
            soon().until(() -> !readerThreads(paused).isEmpty());
            sendAndAwait();
        }

        awaitStale(false);
        assertThat(readerThreads(bystander)).containsAll(own);
    }

    private void sendAndAwait() throws Exception {
        for (int partition = 0; partition < PARTITIONS; partition++) send(partition, sent + 1, sent + 100);
        sent += 100;
        for (int partition = 0; partition < PARTITIONS; partition++)
            awaitEvents(partition, LongStream.rangeClosed(1, sent));
    }

    private static Set<Path> readerThreads(LocalNode node) throws IOException {
        Set<Path> readers = new HashSet<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(node.pid()), "task"))) {
            for (Path thread : threads.toList()) if (nameOf(thread).startsWith("kafka-events-")) readers.add(thread);
        }
        return readers;
    }

    /** Empty for a thread that has ended meanwhile. */
    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            return "";
        }
    }

    static void signal(String name, LocalNode node) throws IOException, InterruptedException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid()).start();
        assertThat(kill.waitFor()).isZero();
    }
}
