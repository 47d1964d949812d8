package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition that runs ahead of the watermark must not hold its thread, which may have to read the slow one. */
class PushedBackPartitionTest {
    private static final List<Catalog.Field> FIELDS =
            List.of(new Catalog.Field("at", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false));

    private static final SourceSettings SETTINGS = SourceSettings.parseAll(
                    List.of(
                            new JobSpec.Parameter("kafka.events.topic", "clicks"),
                            new JobSpec.Parameter("kafka.events.bootstrap.servers", "localhost:1")),
                    new Catalog(1, List.of(), List.of(new Catalog.Source("events", FIELDS, true))))
            .getFirst();

    private static final PartitionState START = PartitionState.begin("id", Position.of(0), false, ReleasedMarks.NONE);

    private final RecordDecoder events = new RecordDecoder(SETTINGS.format(), new FieldCensus(SETTINGS.format()));
    private final List<CompletableFuture<Long>> sent = new ArrayList<>();
    private long nextOffset;
    private boolean full;
    private boolean aborted;
    private PartitionStream stream;

    @BeforeEach
    void handOverABatchThatIsPushedBackOn() {
        Producer producer = fake(Producer.class, (_, method, arguments) -> switch (method.getName()) {
            case "nextOffset" -> nextOffset;
            case "hasRoomFor" -> !full;
            case "abort" -> {
                aborted = true;
                yield null;
            }
            default -> {
                assertThat(full).as("%s would block", method.getName()).isFalse();
                if (arguments == null) yield null;
                nextOffset = (long) arguments[1];
                sent.add(new CompletableFuture<>());
                yield sent.getLast();
            }
        });
        Tidetable cluster = fake(Tidetable.class, (_, _, _) -> producer);

        stream = new PartitionStream(
                new TopicPartition("clicks", 0),
                new Progress(System.nanoTime(), Duration.ofDays(1).toNanos()),
                cluster,
                () -> CompletableFuture.completedFuture(Optional.of(START)),
                new LogCheck(_ -> LogCheck.Evidence.NONE, false),
                new NameRule(SETTINGS),
                () -> {},
                ProducerOptions.of("events").withStream("clicks-0", 0),
                true);
        assertThat(mayFetch()).isTrue();
        stream.jump(START.skippingTo(10), "the first gap", events);
        full = true;
    }

    @Test
    void aSkipWaitsForRoomWithoutItsThread() {
        stream.jump(START.skippingTo(20), "the second gap", events);
        assertThat(mayFetch()).isFalse();

        full = false;
        assertThat(mayFetch()).isTrue();
        assertThat(sent).hasSize(2);
        assertThat(stream.handed()).isEqualTo(new Position(-1, 20));
    }

    @Test
    void aStopNeitherWaitsForWhatWasReadNorDropsIt() {
        stream.stopAlone("offsets expired", Duration.ofDays(1));
        assertThat(stream.problem()).isEqualTo("offsets expired");
        assertThat(aborted).isFalse();

        full = false;
        sent.getFirst().complete(1L);
        stream.stopAlone("offsets expired", Duration.ofDays(1));
        assertThat(mayFetch()).isFalse();
    }

    private boolean mayFetch() {
        return stream.prepare(_ -> {}, events);
    }

    private static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
