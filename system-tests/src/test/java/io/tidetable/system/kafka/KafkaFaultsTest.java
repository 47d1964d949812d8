package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidetable.kafka.record.KeptRecord;
import io.tidetable.tools.cluster.LocalNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A Kafka source under load, while nodes and the broker die. */
class KafkaFaultsTest extends KafkaFixture {
    @Test
    void transactionsAndBadRecordsCountOnceThoughNodesAndTheBrokerDie() throws Exception {
        int partitions = 7;
        broker.createTopic(topic, partitions);
        deploy();
        var finish = new AtomicBoolean();
        var rounds = new AtomicInteger();
        try (var thread = Executors.newSingleThreadExecutor()) {
            Future<?> load = thread.submit(() -> transact(partitions, rounds, finish));
            try {
                awaitMore(rounds);
                String controller = client.status().join().controller();
                LocalNode other = cluster.nodes().stream()
                        .filter(node -> !node.id().equals(controller))
                        .findFirst()
                        .orElseThrow();
                LocalNode.kill(List.of(cluster.node(controller), other));
                cluster.revive();
                awaitMore(rounds);
                awaitStale(false);
                broker.kill();
                // It may have died with a record that no node had fetched.
                Thread.sleep(2L * client.map().intervalMillis() + 50);
                assertThat(client.session().get("videos", "v").stale()).isTrue();
                awaitProblem("cannot follow topic");
                broker.start();
                awaitMore(rounds);
                cluster.stop();
                cluster.revive();
            } finally {
                broker.start();
                finish.set(true);
            }
            load.get();
        }
        soon().until(() -> broker.admin()
                        .describeTransactions(List.of(topic))
                        .description(topic)
                        .get()
                        .state()
                == TransactionState.COMPLETE_COMMIT);
        // A killed broker can give the transaction that was open the wrong outcome, so a plain consumer says what
        // counts.
        var committed = broker.consume(topic, (rounds.get() - 1) * 50L * partitions).stream()
                .collect(Collectors.partitioningBy(record -> record.value().startsWith("{bad")));
        for (int partition = 0; partition < partitions; partition++) {
            long[] numbers = numbersIn(committed.getOrDefault(false, List.of()), partition);
            assertThat(numbers.length).isCloseTo(rounds.get() * 50, within(50));
            awaitEvents(partition, LongStream.of(numbers));
        }
        awaitStale(false);
        assertThat(deadLetters())
                .allMatch(letter -> letter.getString("cause").contains("malformed JSON"))
                .map(letter -> new String(
                        KeptRecord.CODEC
                                .decode(letter.getBytes("record"))
                                .value()
                                .bytes(),
                        StandardCharsets.UTF_8))
                .containsExactlyInAnyOrderElementsOf(committed.getOrDefault(true, List.of()).stream()
                        .map(ConsumerRecord::value)
                        .toList());
    }

    private static long[] numbersIn(List<ConsumerRecord<String, String>> events, int partition) {
        return events.stream()
                .filter(event -> event.partition() == partition)
                .mapToLong(event ->
                        JsonMapper.shared().readTree(event.value()).get("ts").asLong())
                .toArray();
    }

    /** Waits until the cluster shows rounds that have not been sent yet, so that the next fault hits a running stream. */
    private void awaitMore(AtomicInteger rounds) {
        long events = (rounds.get() + 3) * 50L;
        soon().until(
                        () -> client.session().get("viewers", topic + "-0").row(),
                        row -> row != null && row.getLong("views") >= events);
    }

    /** Each round is an aborted transaction, then a committed one with 50 events a partition and one bad record. */
    private void transact(int partitions, AtomicInteger rounds, AtomicBoolean finish) {
        try (var transactional = broker.producer(
                Map.of("transactional.id", topic, "max.block.ms", 120_000, "transaction.timeout.ms", 300_000))) {
            transactional.initTransactions();
            for (; !finish.get(); rounds.incrementAndGet()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                for (boolean commit : List.of(false, true)) {
                    transactional.beginTransaction();
                    for (int i = 0; i < 50 * partitions; i++) {
                        var _ = transactional.send(event(i % partitions, rounds.get() * 50L + i / partitions));
                    }
                    var _ = transactional.send(new ProducerRecord<>(topic, 0, null, "{bad " + rounds.get()));
                    transactional.flush();
                    if (commit) transactional.commitTransaction();
                    else transactional.abortTransaction();
                }
            }
        }
    }
}
