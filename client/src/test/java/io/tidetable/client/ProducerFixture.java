package io.tidetable.client;

import io.tidetable.wire.Reply;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;

/** A fake cluster, and the batches of two events that the tests of producers send to it. */
abstract class ProducerFixture {
    final FakeCluster cluster = new FakeCluster();
    final List<Reply.Mark> marks = new CopyOnWriteArrayList<>();
    final ProducerOptions options = ProducerOptions.of("events").withOnCommit(marks::add);

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    static CompletableFuture<Long> send(Producer producer) {
        return producer.send(batch(producer.newBatch()));
    }

    static EventBatch batch(EventBatch batch) {
        batch.setString(0, "a").endEvent();
        batch.setString(0, "b").endEvent();
        return batch;
    }

    static void commit(FakeCluster.Got got, Reply.Mark... history) {
        Reply.Mark last = history[history.length - 1];
        got.reply(id -> new Reply.Committed(id, last.epoch(), last.to(), List.of(history)));
    }
}
