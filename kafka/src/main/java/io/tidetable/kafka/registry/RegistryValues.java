package io.tidetable.kafka.registry;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.RegistrySettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Headers;

/** Reads Avro or Protobuf values by their {@link SchemaId}. Each schema is fetched and fitted to the source once. One thread. */
public final class RegistryValues {
    static final int MAX_SCHEMAS = 1000;

    /** Reads the values of one schema. */
    interface ValueReader {
        void read(byte[] bytes, int from, int to) throws IOException;
    }

    private record Fitted(ValueReader reader, RecordShape shape) {}

    private final RecordFormat format;
    private final SchemaRegistry registry;
    private final Event event;
    private final Map<SchemaId, Fitted> readers = new HashMap<>();

    /** @param unread is told the paths in each schema that the source does not declare */
    public RegistryValues(RegistrySettings settings, RecordFormat format, EventBatch batch, Consumer<String> unread) {
        this.format = format;
        registry = new SchemaRegistry(settings);
        event = new Event(format, batch, unread);
    }

    /**
     * Sets the value's fields in the batch's open event, and returns whether the value's envelope is null.
     *
     * @throws RefusedException if the value is at fault
     * @throws KafkaException if the registry is, so that the record must wait
     */
    public boolean read(ByteBuffer value, Headers headers) {
        SchemaId.Framed framed = SchemaId.find(value, headers)
                .orElseThrow(() -> RefusedException.invalid(
                        "the value does not start with a zero byte and a schema's id, and no header " + SchemaId.HEADER
                                + " names one"));
        SchemaId id = framed.id();
        ByteBuffer body = registry.settings().type() == RegistrySettings.SchemaType.PROTOBUF
                ? framed.withMessageIndexes()
                : framed.body();
        int from = body.arrayOffset() + body.position();
        if (readers.size() > MAX_SCHEMAS) readers.clear();
        Fitted schema = readers.computeIfAbsent(id, this::fit);
        event.shape = schema.shape;
        event.begin();
        try {
            schema.reader.read(body.array(), from, from + body.remaining());
        } catch (RefusedException e) {
            throw e;
        } catch (IOException | RuntimeException | StackOverflowError e) {
            throw RefusedException.invalid("the value does not fit schema " + id + ": " + e);
        }
        event.end();
        return event.isDeleted();
    }

    /** Of the value that was last read. */
    public RecordShape shape() {
        return event.shape;
    }

    private Fitted fit(SchemaId id) {
        event.shape = new RecordShape(format);
        return new Fitted(fetch(id), event.shape);
    }

    private ValueReader fetch(SchemaId id) {
        try {
            List<SchemaText> texts = registry.texts(id);
            return registry.settings().type() == RegistrySettings.SchemaType.AVRO
                    ? new AvroReader(texts, event)
                    : new ProtobufReader(new ProtoTypes(texts), event);
        } catch (RefusedException | KafkaException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            return (_, _, _) -> {
                throw RefusedException.invalid("schema " + id + " cannot be used: " + e.getMessage());
            };
        }
    }
}
