package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ReaderTest {
    /** A native library that cannot be loaded throws such an error in the reader's thread. */
    @Test
    void aReaderNamesAnErrorAndTriesAgain() throws IOException, InterruptedException {
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var field = new Catalog.Field("n", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
            SourceSettings settings = SourceSettings.parseAll(
                            List.of(
                                    new JobSpec.Parameter("kafka.events.topic", "clicks"),
                                    new JobSpec.Parameter(
                                            "kafka.events.bootstrap.servers", "127.0.0.1:" + silent.getLocalPort())),
                            new Catalog(1, List.of(), List.of(new Catalog.Source("events", List.of(field), true))))
                    .getFirst();
            var tries = new CountDownLatch(2);
            var stream = new PartitionStream(
                    new TopicPartition("clicks", 0),
                    new Progress(System.nanoTime(), 1),
                    (Tidetable) Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {Tidetable.class}, (_, _, _) -> null),
                    () -> {
                        tries.countDown();
                        throw new UnsatisfiedLinkError("libsnappyjava.so");
                    },
                    new LogCheck(_ -> LogCheck.Evidence.NONE, false),
                    new NameRule(settings),
                    () -> {},
                    ProducerOptions.of("events").withStream("clicks-0", 0),
                    false);
            var events = new RecordDecoder(settings.format(), new FieldCensus(settings.format()));
            var reader = new Reader(
                    settings,
                    new KnownBrokers(),
                    new Topic("clicks", "id", 1),
                    List.of(stream),
                    events,
                    1 << 20,
                    () -> {});
            Thread thread = Thread.ofPlatform().start(reader);
            try {
                assertThat(tries.await(30, TimeUnit.SECONDS)).isTrue();
                assertThat(reader.problem()).contains("UnsatisfiedLinkError", "libsnappyjava.so");
            } finally {
                reader.stop();
                thread.interrupt();
                thread.join();
            }
        }
    }
}
