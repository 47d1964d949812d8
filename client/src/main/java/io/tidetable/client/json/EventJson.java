package io.tidetable.client.json;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.wire.names.SourceNames;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Packs JSON objects into an {@link EventBatch}. A null counts as a field left out, and a field named {@code a.b} is
 * member b of the object a. Safe to share between threads.
 */
public final class EventJson {
    /** Hears of each member that should be an object with fields in it. */
    public interface NestingListener {
        void onObject(String path, boolean isNull);
    }

    private final @Nullable Consumer<String> ignored;
    private final NestingListener nesting;
    private final SkippedObjects skipped;

    /** Of the schema that was last read. Threads may race on it. */
    private @Nullable MemberNames lastNames;

    private EventJson(@Nullable Consumer<String> ignored, NestingListener nesting, SkippedObjects skipped) {
        this.ignored = ignored;
        this.nesting = nesting;
        this.skipped = skipped;
    }

    /** Refuses an event with a field that the source lacks, unless the job has declared that it ignores the name. */
    public static EventJson strict() {
        return new EventJson(null, (path, isNull) -> {}, SkippedObjects.UNSEEN);
    }

    /** Leaves out fields that the source lacks, and names each to the listener. */
    public static EventJson ignoringUnknown(Consumer<String> listener) {
        return new EventJson(listener, (path, isNull) -> {}, SkippedObjects.UNSEEN);
    }

    public EventJson withNestingListener(NestingListener listener) {
        return new EventJson(ignored, listener, skipped);
    }

    /** If an object that is left out has one of those paths, the listener hears the paths of its members. */
    public EventJson lookingInto(Set<String> paths, Consumer<String> listener) {
        return lookingInto(paths, listener, Set.of(), path -> {});
    }

    /** The same. {@code values} hears of each of the watched paths at which something other than null is left out. */
    public EventJson lookingInto(
            Set<String> paths, Consumer<String> listener, Set<String> watched, Consumer<String> values) {
        return new EventJson(ignored, nesting, new SkippedObjects(paths, listener, watched, values));
    }

    /**
     * Adds an event for each line that is not blank.
     *
     * @param firstLine the number of the line at {@code from}
     * @throws RefusedException naming the line and the cause; the batch then holds the events before it
     */
    public void addLines(byte[] text, int from, int to, long firstLine, EventBatch batch) {
        Lines.forEach(text, from, to, (start, end) -> add(text, start, end, batch), (line, cause) -> {
            throw Lines.atLine(firstLine + line, cause);
        });
    }

    /**
     * Adds one event.
     *
     * @throws RefusedException naming the cause; the batch is then unchanged
     */
    public void add(byte[] json, int from, int to, EventBatch batch) {
        add(json, from, to, batch.source(), batch);
    }

    /** The same, for JSON that has other names for the source's fields: those of {@code names}, in the same order. */
    public void add(byte[] json, int from, int to, Schema names, EventBatch batch) {
        if (!PlainJson.addEvent(json, from, to, batch, in -> readFields(in, names, 0)))
            parse(json, from, to, names, batch);
    }

    /** The same. Once the object has been read, {@code more} may set other fields of the event, or refuse it. */
    public void add(byte[] json, int from, int to, Schema names, EventBatch batch, Consumer<EventBatch> more) {
        Consumer<PlainJson> plain = in -> {
            readFields(in, names, 0);
            more.accept(batch);
        };
        if (PlainJson.addEvent(json, from, to, batch, plain)) return;
        Json.addEvent(json, from, to, batch, in -> {
            readFields(in, names, 0, batch);
            more.accept(batch);
        });
    }

    public static boolean isArray(byte[] json, int from, int to) {
        int at = from;
        while (at < to && Character.isWhitespace(json[at])) at++;
        return at < to && json[at] == '[';
    }

    /**
     * The same for an array of objects, each of which is an event.
     *
     * @throws RefusedException naming the element and the cause; the batch then holds the events before it
     */
    public void addEach(byte[] json, int from, int to, Schema names, EventBatch batch, Consumer<EventBatch> more) {
        try (JsonParser in = Json.parser(json, from, to)) {
            in.nextToken();
            for (int element = 1; in.nextToken() != JsonToken.END_ARRAY; element++) {
                try {
                    Json.expectObject(in.currentToken(), "it");
                    readFields(in, names, 0, batch);
                    more.accept(batch);
                    batch.endEvent();
                } catch (RefusedException e) {
                    throw RefusedException.invalid("element " + element + " of the array: " + e.getMessage());
                }
            }
            Json.expectEnd(in);
        } catch (JacksonException e) {
            throw Json.malformed(e);
        } finally {
            batch.discardEvent();
        }
    }

    /** As {@link #add}, by Jackson alone. */
    void parse(byte[] json, int from, int to, Schema names, EventBatch batch) {
        Json.addEvent(json, from, to, batch, in -> readFields(in, names, 0, batch));
    }

    /** Reads an object whose fields are those of {@code names}, which stand {@code shift} later in the batch. */
    void readFields(PlainJson in, Schema names, int shift) {
        MemberNames members = lastNames;
        if (members == null || !members.schema.equals(names)) lastNames = members = new MemberNames(names, "");
        readMembers(in, in.firstMember(), members, shift);
    }

    private void readMembers(PlainJson in, boolean hasAny, MemberNames names, int shift) {
        for (boolean more = hasAny; more; more = in.nextMember()) {
            MemberNames.Member member = in.member(names);
            if (member.field() >= 0) in.readValue(member, shift);
            else readOther(in, member, shift);
        }
    }

    private void readOther(PlainJson in, MemberNames.Member member, int shift) {
        MemberNames nested = member.nested();
        if (nested == null) {
            if (ignored == null || member.mayBeReplaced()) throw PlainJson.giveUp();
            ignored.accept(member.path());
            skipped.skip(in, member.path());
            return;
        }
        boolean hasAny = in.firstMember();
        nesting.onObject(member.path(), false);
        readMembers(in, hasAny, nested, shift);
    }

    /** The same, for an object that the parser has entered. */
    void readFields(JsonParser in, Schema names, int shift, EventBatch batch) {
        readMembers(in, "", names, shift, batch);
    }

    private void readMembers(JsonParser in, String prefix, Schema names, int shift, EventBatch batch) {
        SourceNames declared = names.dropped().declared();
        for (String name; (name = in.nextName()) != null; ) {
            JsonToken token = in.nextToken();
            String path = prefix + name;
            boolean isField = names.find(path) >= 0 && !hasBecomeAnObject(path, token, names);
            List<Integer> nested = isField ? List.of() : names.fieldsUnder(path);
            if (!nested.isEmpty()) nesting.onObject(path, token == JsonToken.VALUE_NULL);
            if (!nested.isEmpty() && token == JsonToken.VALUE_NULL) {
                for (int number : nested) batch.setNull(number + shift);
            } else if (!nested.isEmpty()) {
                Json.expectObject(token, "'" + path + "'");
                readMembers(in, path + ".", names, shift, batch);
            } else if (!isField && declared.isReplaced(path)) {
                if (token != JsonToken.VALUE_NULL) batch.giveReplaced(path);
                in.skipChildren();
            } else if (!isField
                    && token == JsonToken.START_OBJECT
                    && declared.hasNamesUnder(path)
                    && !declared.ignores(path)) {
                readMembers(in, path + ".", names, shift, batch);
            } else if (ignored != null && !isField) {
                ignored.accept(path);
                skipped.skip(in, path);
            } else if (!isField && declared.ignores(path)) in.skipChildren();
            else readValue(in, names.field(path) + shift, batch);
        }
    }

    /** As when the job has dropped "user", and reads "user.id". */
    private static boolean hasBecomeAnObject(String field, JsonToken value, Schema names) {
        return value == JsonToken.START_OBJECT
                && names.isDropped(names.find(field))
                && !names.fieldsUnder(field).isEmpty();
    }

    private static void readValue(JsonParser in, int field, EventBatch batch) {
        int depth =
                in.streamReadContext().getNestingDepth() - (in.currentToken().isStructStart() ? 1 : 0);
        try {
            JsonValues.read(in, field, batch);
        } catch (RefusedException e) {
            batch.forgiveIfDropped(field, e);
            while (in.streamReadContext().getNestingDepth() > depth) in.nextToken();
        }
    }
}
