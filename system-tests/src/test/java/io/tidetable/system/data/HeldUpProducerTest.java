package io.tidetable.system.data;

import static io.tidetable.system.support.JammedChannel.LARGE_BYTES;
import static io.tidetable.system.support.JammedChannel.jam;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.JammedChannel;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** P6 on real nodes, for events that a Java producer has been given and that no node has seen. */
@Timeout(180)
class HeldUpProducerTest {

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Tidetable readers;
    private static Tidetable senders;
    private static EventLoopGroup sendersLoop;

    @BeforeAll
    static void start() throws IOException {
        Path jar = LedgerJob.writeJar(folder.resolve("ledger.jar"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS.with("partitions", 8).with("job", jar));
        readers = cluster.connect();
        sendersLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        senders = Tidetable.connect(ClientOptions.of(readers.map().nodes().stream()
                        .map(Reply.Endpoint::address)
                        .toList())
                .withEventLoops(sendersLoop, JammedChannel.class));
    }

    @AfterAll
    static void stop() throws IOException {
        senders.close();
        readers.close();
        sendersLoop.shutdownGracefully().syncUninterruptibly();
        cluster.close();
    }

    @Test
    void eventsThatAreStuckInASocketMakeReadsStale() {
        readsAreStaleWhile("socket", () -> {});
    }

    @Test
    void theyGoOnDoingSoIfTheProducerThenFallsSilent() {
        readsAreStaleWhile("thread", () -> {
            var _ = sendersLoop.schedule(() -> jam.join(), 4L * readers.map().intervalMillis(), TimeUnit.MILLISECONDS);
        });
    }

    @Test
    void aProducerThatFallsSilentWhileItIsOnTimeIsNamedAndMakesNoReadStale() {
        try (Producer producer = senders.producer("payments")) {
            pay(producer, "earlier");
            producer.flush();
            jam = new CompletableFuture<>();
            try {
                sendersLoop.execute(jam::join);
                await().atMost(Duration.ofMillis(Limits.PRODUCER_SILENCE_MILLIS - 500))
                        .until(
                                () -> readers.status().join(),
                                status -> status.healthy()
                                        && status.problems().stream().anyMatch(line -> line.contains("is silent")));
            } finally {
                jam.complete(null);
            }
        }
    }

    private static void readsAreStaleWhile(String user, Runnable holdUp) {
        Session session = readers.session();
        long intervalNanos = Duration.ofMillis(readers.map().intervalMillis()).toNanos();
        try (Producer producer = senders.producer("payments")) {
            pay(producer, "earlier");
            producer.flush();
            await().forever().until(() -> !session.get("totals", user).stale());

            jam = new CompletableFuture<>();
            try {
                holdUp.run();
                pay(producer, user);
                long sentNanos = System.nanoTime();
                for (long age = 0; age < 9 * intervalNanos; age = System.nanoTime() - sentNanos) {
                    ReadResult read = session.get("totals", user);
                    assertThat(read.row()).isNull();
                    assertThat(read.stale() || age < 2 * intervalNanos)
                            .as("a read that lacks an event of %d ms ago is stale", age / 1_000_000)
                            .isTrue();
                    LockSupport.parkNanos(intervalNanos / 50);
                }
            } finally {
                jam.complete(null);
            }
            producer.flush();
            await().forever().until(() -> session.get("totals", user), read -> read.row() != null && !read.stale());
        }
    }

    private static void pay(Producer producer, String user) {
        EventBatch batch = producer.newBatch();
        while (batch.sizeBytes() < LARGE_BYTES)
            batch.setString(0, user).setLong(1, 1).endEvent();
        var _ = producer.send(batch);
    }
}
