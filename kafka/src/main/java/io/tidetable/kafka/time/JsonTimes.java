package io.tidetable.kafka.time;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Rewrites the times in a JSON value into their fields' units, and its decimals into numbers, before the value is read like any other. The types come from a
 * registry's schema, or from the member "schema" that Kafka Connect writes beside each "payload". One thread.
 */
public final class JsonTimes {
    private static final JsonMapper JSON = new JsonMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build());
    private static final String SCHEMA = "schema", PAYLOAD = "payload";

    private final RecordFormat format;
    private final Schema paths;

    /** The paths of the members that may describe a payload with a field in it. */
    private final Set<String> schemaPaths = new HashSet<>();

    // The schema that was last found in a value. The next value most likely has the same one.
    private String lastPath = "";
    private byte[] lastSchema = new byte[0];
    private Map<String, JsonMeaning> lastTimes = Map.of();

    public JsonTimes(RecordFormat format) {
        this.format = format;
        paths = format.paths();
        for (var field : paths.fields()) {
            String prefix = "";
            for (String name : field.name().split("\\.", -1)) {
                if (name.equals(PAYLOAD)) schemaPaths.add(prefix + SCHEMA);
                prefix += name + ".";
            }
        }
    }

    /**
     * @param registered the times that a registry's schema names, by path
     * @return the value with its times converted
     */
    public ByteBuffer convert(ByteBuffer json, Map<String, JsonMeaning> registered) {
        if (registered.isEmpty() && schemaPaths.isEmpty()) return json;
        int from = json.arrayOffset() + json.position();
        var value = new Value(json.array(), from, from + json.remaining());
        try (JsonParser schemas = value.parser();
                JsonParser in = value.parser()) {
            // A schema may follow its payload, so one parser runs an event ahead of the other.
            boolean isArray = schemas.nextToken() == JsonToken.START_ARRAY;
            if (isArray) in.nextToken();
            for (JsonToken start = isArray ? schemas.nextToken() : schemas.currentToken();
                    start == JsonToken.START_OBJECT;
                    start = isArray ? schemas.nextToken() : null) {
                Map<String, JsonMeaning> times = new HashMap<>(registered);
                if (schemaPaths.isEmpty()) schemas.skipChildren();
                else findSchemas(schemas, "", value, times);
                if (!isArray && times.isEmpty()) break;
                in.nextToken();
                rewrite(in, "", value, times);
            }
        } catch (JacksonException e) {
            // The reader of the value finds the same fault, and words it.
            return json;
        }
        return value.rewritten().map(ByteBuffer::wrap).orElse(json);
    }

    private void findSchemas(JsonParser in, String prefix, Value value, Map<String, JsonMeaning> times) {
        for (String name; (name = in.nextName()) != null; ) {
            String path = prefix + name;
            if (in.nextToken() != JsonToken.START_OBJECT) in.skipChildren();
            else if (schemaPaths.contains(path)) {
                int start = value.tokenStart(in);
                in.skipChildren();
                times.putAll(timesOf(prefix + PAYLOAD, value.bytes, start, value.tokenStart(in) + 1));
            } else if (paths.fieldsUnder(path).isEmpty()) in.skipChildren();
            else findSchemas(in, path + ".", value, times);
        }
    }

    private Map<String, JsonMeaning> timesOf(String path, byte[] bytes, int from, int to) {
        if (!path.equals(lastPath) || !Arrays.equals(lastSchema, 0, lastSchema.length, bytes, from, to)) {
            lastTimes = JsonSchemas.inConnect(JSON.readTree(bytes, from, to - from), path, format);
            lastPath = path;
            lastSchema = Arrays.copyOfRange(bytes, from, to);
        }
        return lastTimes;
    }

    private void rewrite(JsonParser in, String prefix, Value value, Map<String, JsonMeaning> times) {
        for (String name; (name = in.nextName()) != null; ) {
            String path = prefix + name;
            JsonToken token = in.nextToken();
            JsonMeaning meaning = times.get(path);
            if (token == JsonToken.START_OBJECT && !paths.fieldsUnder(path).isEmpty())
                rewrite(in, path + ".", value, times);
            else if (meaning == null || token.isStructStart()) in.skipChildren();
            else if (token != JsonToken.VALUE_NULL) meaning.rewrite(in).ifPresent(json -> value.replaceToken(in, json));
        }
    }

    /** One value, and its copy so far. */
    private static final class Value {
        private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

        private final byte[] bytes;
        private final int from;
        private final int to;
        private final ByteArrayOutputStream copy = new ByteArrayOutputStream();
        private int copied;

        Value(byte[] bytes, int from, int to) {
            int markBytes = Math.min(BYTE_ORDER_MARK.length, to - from);
            boolean marked = ByteBuffer.wrap(bytes, from, markBytes).equals(ByteBuffer.wrap(BYTE_ORDER_MARK));
            this.bytes = bytes;
            this.from = marked ? from + markBytes : from;
            this.to = to;
            copied = this.from;
        }

        JsonParser parser() {
            return JSON.createParser(bytes, from, to - from);
        }

        int tokenStart(JsonParser in) {
            return from + (int) in.currentTokenLocation().getByteOffset();
        }

        /** The token must have been read to its end. */
        void replaceToken(JsonParser in, String json) {
            copy.write(bytes, copied, tokenStart(in) - copied);
            copy.writeBytes(json.getBytes(US_ASCII));
            copied = from + (int) in.currentLocation().getByteOffset();
        }

        Optional<byte[]> rewritten() {
            if (copied == from) return Optional.empty();
            copy.write(bytes, copied, to - copied);
            return Optional.of(copy.toByteArray());
        }
    }
}
