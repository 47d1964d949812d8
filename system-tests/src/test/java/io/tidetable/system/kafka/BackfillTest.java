package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Update;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A new source reads a topic's history as bulk input while producers go on writing, and then goes live. */
class BackfillTest extends KafkaFixture {
    private static final int PARTITIONS = 7;

    /** Of each partition. */
    private volatile long sent;

    private volatile boolean finished;

    @AfterEach
    void finish() {
        finished = true;
    }

    @Test
    void historyMakesNoReadStaleAndTheSourceThenGoesLive() throws Exception {
        CompletableFuture<?> writer = writeHistoryAndGoOn(300_000);
        stopReading();
        soon().until(() -> client.status().join().healthy());
        client.session().update(Update.of("viewers", "ann").set("banned", true));
        client.session().sync();
        assertThatThrownBy(this::deploy).hasMessageContainingAll("backfill=stale", "backfill=first");
        deploy("backfill", "first");

        List<Boolean> stale = new ArrayList<>();
        List<TopicProgress.Backfill> seen = new ArrayList<>();
        awaitTopic(progress -> {
            stale.add(client.session().get("videos", "v").stale());
            seen.add(progress.backfill());

            return progress.isLive();
        });
        assertThat(views()).isGreaterThanOrEqualTo(PARTITIONS * 300_000L);
        // As live input the history makes nearly all of these stale. A busy machine may still make an epoch late.
        assertThat(stale).filteredOn(marked -> marked).hasSizeLessThan(stale.size() / 2);
        assertThat(seen)
                .anyMatch(backfill ->
                        backfill.readOffsets() > 0 && backfill.leftOffsets() > 0 && backfill.leftMillis() > 0);
        requireEachEventOnce(writer);

        broker.kill();
        try {
            awaitStale(true);
        } finally {
            broker.start();
        }
        awaitStale(false);
    }

    @Test
    void aBackfillGoesOnThroughKillsAndARestartAndAppliesEachRecordOnce() throws Exception {
        CompletableFuture<?> writer = writeHistoryAndGoOn(1_000_000);
        deploy("backfill", "stale");
        long read = awaitBackfillPast(0);
        assertThat(client.status().join().problemCodes()).contains(Problem.Code.BACKFILL, Problem.Code.STALE);

        LocalNode.kill(List.of(cluster.node(client.status().join().controller())));
        read = awaitBackfillPast(read);

        LocalNode.kill(cluster.nodes());
        cluster.revive();
        awaitBackfillPast(read);

        awaitTopic(TopicProgress::isLive);
        requireEachEventOnce(writer);
    }

    @Test
    void historyIsLagIfBackfillsAreTurnedOff() throws Exception {
        CompletableFuture<?> writer = writeHistoryAndGoOn(20_000);
        deploy("backfill", "never");
        awaitTopic(progress -> {
            assertThat(progress.backfill()).isEqualTo(TopicProgress.Backfill.NONE);
            return progress.isLive();
        });
        requireEachEventOnce(writer);
    }

    private CompletableFuture<?> writeHistoryAndGoOn(long eventsOfEach) throws Exception {
        broker.createTopic(topic, PARTITIONS);
        var writer = broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10));
        Runnable oneOfEach = () -> {
            long number = sent;
            for (int partition = 0; partition < PARTITIONS; partition++) {
                var _ = writer.send(event(partition, number));
            }
            sent = number + 1;
        };
        while (sent < eventsOfEach) oneOfEach.run();
        writer.flush();
        return CompletableFuture.runAsync(() -> {
            try (writer) {
                while (!finished) {
                    oneOfEach.run();
                    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                }
            }
        });
    }

    private void requireEachEventOnce(CompletableFuture<?> writer) {
        finished = true;
        writer.join();
        for (int partition = 0; partition < PARTITIONS; partition++) awaitEvents(partition, LongStream.range(0, sent));
        awaitTopic(progress -> progress.isLive() && progress.lagOffsets() == 0);
        awaitStale(false);
    }

    private long views() {
        return LongStream.range(0, PARTITIONS)
                .map(partition -> Optional.ofNullable(client.session()
                                .get("viewers", topic + "-" + partition)
                                .row())
                        .orElseThrow()
                        .getLong("views"))
                .sum();
    }

    private long awaitBackfillPast(long offsets) {
        return awaitTopic(progress -> progress.backfill().leftOffsets() > 0
                        && progress.backfill().readOffsets() > offsets)
                .backfill()
                .readOffsets();
    }

    private TopicProgress awaitTopic(Predicate<TopicProgress> condition) {
        return soon().until(
                        () -> client.status().join().view().topics().stream()
                                .filter(progress -> progress.topic().equals(topic))
                                .filter(condition)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }
}
