package io.tidetable.kafka.source;

import io.tidetable.kafka.record.InflatedRecords;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.AbstractFetch;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Makes consumers whose polls take a bounded amount of memory. Kafka's consumer allocates whatever size a compressed record claims,
 * up to 2 GiB, before it calls any code of ours, and has no setting against that. So this class reaches into the consumer's queue
 * of fetches, and has their compressed batches read by {@link InflatedRecords}.
 */
final class BoundedConsumer {
    private static final Field DELEGATE = field(KafkaConsumer.class, "delegate");
    private static final Field FETCHER = field(ClassicKafkaConsumer.class, "fetcher");
    private static final Field METADATA = field(ClassicKafkaConsumer.class, "metadata");
    private static final Field BUFFER = field(AbstractFetch.class, "fetchBuffer");
    private static final Field VERSIONS = field(AbstractFetch.class, "apiVersions");
    private static final Field FETCHES = field(FetchBuffer.class, "completedFetches");
    private static final Field BATCHES = field(CompletedFetch.class, "batches");

    private BoundedConsumer() {}

    /** @param budget must be renewed before each poll */
    static KafkaConsumer<ByteBuffer, ByteBuffer> of(Map<String, Object> settings, PollBudget budget) {
        Map<String, Object> config = new HashMap<>(settings);
        // A source joins no group, so this only chooses the consumer's class.
        config.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic");
        var consumer = new KafkaConsumer<>(config, budget, budget);
        try {
            Object fetcher = FETCHER.get(DELEGATE.get(consumer));
            var versions = (ApiVersions) VERSIONS.get(fetcher);
            Metadata metadata = metadataOf(consumer);
            FETCHES.set(BUFFER.get(fetcher), new Fetches(() -> budget.onFetched(fetchVersion(metadata, versions))));
            return consumer;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** No public call names the topic id that fetches use, and a broker that we asked might lag behind the consumer's. */
    static Metadata metadataOf(KafkaConsumer<?, ?> consumer) {
        try {
            return (Metadata) METADATA.get(DELEGATE.get(consumer));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The consumer knows the versions of the brokers that it is connected to. */
    private static short fetchVersion(Metadata metadata, ApiVersions versions) {
        return metadata.fetch().nodes().stream()
                .flatMap(broker -> Stream.ofNullable(versions.get(broker.idString())))
                .map(known -> known.latestUsableVersion(ApiKeys.FETCH))
                .min(Short::compare)
                .orElse((short) 0);
    }

    @SuppressWarnings("serial")
    private static final class Fetches extends ConcurrentLinkedQueue<CompletedFetch> {
        private final transient Runnable onFetched;

        Fetches(Runnable onFetched) {
            this.onFetched = onFetched;
        }

        @Override
        public boolean addAll(Collection<? extends CompletedFetch> fetches) {
            onFetched.run();
            try {
                for (CompletedFetch fetch : fetches) BATCHES.set(fetch, new Batches((Iterator<?>) BATCHES.get(fetch)));
                return super.addAll(fetches);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private record Batches(Iterator<?> fetched) implements Iterator<Object> {
        @Override
        public boolean hasNext() {
            return fetched.hasNext();
        }

        @Override
        public Object next() {
            Object next = fetched.next();
            return next instanceof DefaultRecordBatch batch && batch.isCompressed() ? bounded(batch) : next;
        }
    }

    private static Object bounded(DefaultRecordBatch batch) {
        return Proxy.newProxyInstance(
                RecordBatch.class.getClassLoader(), new Class<?>[] {RecordBatch.class}, (_, method, arguments) -> {
                    if (method.getName().equals("streamingIterator"))
                        return new InflatedRecords(batch, (BufferSupplier) arguments[0]);
                    try {
                        return method.invoke(batch, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }

    private static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("this version of Kafka's client is built otherwise", e);
        }
    }
}
