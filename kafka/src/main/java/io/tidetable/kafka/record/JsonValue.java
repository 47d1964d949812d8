package io.tidetable.kafka.record;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.RegistrySettings;
import io.tidetable.kafka.common.ReplacedValues;
import io.tidetable.kafka.registry.RegisteredTimes;
import io.tidetable.kafka.registry.SchemaId;
import io.tidetable.kafka.time.JsonTimes;
import io.tidetable.wire.batch.KafkaEntry;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.header.Headers;

/** Reads a record's value as JSON, in the forms that Kafka's producers give it. One thread. */
final class JsonValue {
    /** Sets the fields that do not come from the value. */
    interface Parts {
        /** @param deleted whether the envelope is null */
        void fill(EventBatch event, boolean deleted);
    }

    private enum Envelope {
        MISSING,
        NULL,
        OBJECT
    }

    private static final int MAX_REPORTED = 256;

    private final RecordFormat format;
    private final Schema paths;
    private final FieldCensus census;
    private final EventJson json;
    private final EventBatch batch;
    private final EventBatch elements;
    private final RecordShape shape;
    private final RegisteredTimes registered;
    private final JsonTimes times;
    private final ReplacedValues replaced;

    /** Paths that the census has been told of. */
    private final Set<String> reported = new HashSet<>();

    // The members of the present record that the source does not declare.
    private int unread;
    private int unreadOfConnect;

    /** Of the present event. */
    private Envelope envelope = Envelope.MISSING;

    JsonValue(RecordFormat format, FieldCensus census, EventBatch batch) {
        this.format = format;
        this.census = census;
        this.batch = batch;
        paths = format.paths();
        shape = new RecordShape(format);
        registered = new RegisteredTimes(format);
        times = new JsonTimes(format);
        replaced = new ReplacedValues(format);
        elements = new EventBatch(batch.source());
        // Topics are shared, and tend to carry more than one job needs.
        json = EventJson.ignoringUnknown(this::onUnread)
                .withNestingListener(this::onObject)
                .lookingInto(format.parentsOfDropped(), shape::addUnread, replaced.paths(), replaced::give);
    }

    /**
     * Adds one entry to the batch, which for an array is a {@link KafkaEntry#BUNDLE}.
     *
     * @param admit is shown each event's names before the value is added, unless the event is a delete
     * @throws RefusedException naming the cause, and the setting that would cure it
     */
    void add(ByteBuffer value, Headers headers, Parts parts, Consumer<RecordShape> admit) {
        Optional<SchemaId.Framed> frame =
                SchemaId.find(value, headers).filter(found -> found.body().hasRemaining());
        ByteBuffer body = frame.map(SchemaId.Framed::body).orElse(value);
        ByteBuffer text = times.convert(
                body, frame.map(found -> registered.of(found.id())).orElse(Map.of()));
        byte[] bytes = text.array();
        int start = text.arrayOffset() + text.position(), to = start + text.remaining();
        startEvent();
        try {
            if (EventJson.isArray(bytes, start, to)) addArray(bytes, start, to, parts, admit);
            else json.add(bytes, start, to, paths, batch, event -> finish(event, parts, admit));
        } catch (RefusedException e) {
            if (frame.isEmpty() || bytes[start] == '{' || bytes[start] == '[') throw e;
            throw RefusedException.invalid(
                    "the value has a schema registry's frame and no JSON in it, so it may be Avro or"
                            + " Protobuf: deploy with " + format.parameter(RegistrySettings.FORMAT)
                            + "=avro or protobuf, and " + format.parameter(RegistrySettings.URL));
        }
    }

    private void addArray(byte[] bytes, int from, int to, Parts parts, Consumer<RecordShape> admit) {
        try {
            json.addEach(bytes, from, to, paths, elements, event -> {
                finish(event, parts, admit);
                startEvent();
            });
            byte[] bundle = KafkaEntry.BUNDLE.of(elements.toBytes());
            batch.addPacked(bundle, 0, bundle.length);
            census.count(elements);
        } finally {
            elements.clear();
        }
    }

    private void startEvent() {
        shape.clear();
        replaced.clear();
        unread = 0;
        unreadOfConnect = 0;
        envelope = Envelope.MISSING;
    }

    /** An envelope that is not looked for, or not found, would give an event with every field at its default. */
    private void finish(EventBatch event, Parts parts, Consumer<RecordShape> admit) {
        if (unread >= 2 && unread == unreadOfConnect && event.isBlank())
            throw RefusedException.invalid(
                    "the value has only 'schema' and 'payload', as Kafka Connect writes it: deploy with "
                            + format.parameter(RecordFormat.ENVELOPE) + "=payload, or payload.after for Debezium");
        if (!format.envelope().isEmpty() && envelope == Envelope.MISSING && event.isBlank())
            throw RefusedException.invalid(
                    "the value lacks the object that " + format.parameter(RecordFormat.ENVELOPE) + " names");
        parts.fill(event, envelope == Envelope.NULL);
        if (envelope == Envelope.NULL) return;
        shape.addFields(event);
        shape.setLost(replaced.lost(event));
        admit.accept(shape);
    }

    private void onObject(String path, boolean isNull) {
        if (!format.envelope().startsWith(path + ".")) return;
        if (isNull) envelope = Envelope.NULL;
        else if (format.envelope().length() == path.length() + 1) envelope = Envelope.OBJECT;
    }

    private void onUnread(String path) {
        unread++;
        shape.addUnread(path);
        if (format.envelope().isEmpty() && (path.equals("schema") || path.equals("payload"))) unreadOfConnect++;
        if (reported.contains(path)) return;
        if (reported.size() < MAX_REPORTED) reported.add(path);
        format.unreadName(path).ifPresent(name -> census.onUnread(name, batch));
    }
}
