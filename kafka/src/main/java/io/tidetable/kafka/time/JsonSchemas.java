package io.tidetable.kafka.time;

import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RegistrySettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Finds the source's fields that the schema of a JSON value calls times or decimals. The answers are by the fields' paths. */
public final class JsonSchemas {
    /** References may form a circle, and each union of them multiplies the ways. */
    private static final int MAX_STEPS = 100_000, MAX_DEPTH = 200;

    private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
    private static final JsonMeaning PLAIN = new JsonMeaning.Plain();

    private final RecordFormat format;
    private final Schema paths;
    private final Schema source;
    private int steps;

    private JsonSchemas(RecordFormat format) {
        this.format = format;
        paths = format.paths();
        source = format.schema();
    }

    /** @param schema as Kafka Connect's JsonConverter writes it, for the payload at that path */
    static Map<String, JsonMeaning> inConnect(JsonNode schema, String path, RecordFormat format) {
        Map<String, JsonMeaning> found = new HashMap<>();
        new JsonSchemas(format).connect(schema, path, found);
        return found;
    }

    /**
     * Confluent's converter gives a JSON Schema the name of Connect's type as its title.
     *
     * @param documents by name, the value's schema under the empty name and those that it refers to
     */
    public static Map<String, JsonMeaning> inRegistry(Map<String, JsonNode> documents, RecordFormat format) {
        JsonNode document = documents.get("");
        if (document == null) return Map.of();
        Map<String, JsonMeaning> found = new JsonSchemas(format).registered(document, "", document, documents, 0);
        found.values().removeIf(PLAIN::equals);
        return found;
    }

    private void connect(JsonNode schema, String path, Map<String, JsonMeaning> found) {
        meaningOf(schema.path("name"), schema.path("parameters"), path).ifPresent(meaning -> found.put(path, meaning));
        for (JsonNode field : schema.path("fields"))
            connect(field, path + "." + field.path("field").asString(""), found);
    }

    private Map<String, JsonMeaning> registered(
            JsonNode schema, String path, JsonNode document, Map<String, JsonNode> documents, int depth) {
        Map<String, JsonMeaning> found = new HashMap<>();
        if (!path.isEmpty() && paths.find(path) < 0 && paths.fieldsUnder(path).isEmpty()) return found;
        if (++steps > MAX_STEPS || depth > MAX_DEPTH)
            throw new IllegalArgumentException("its references are too many, or form a circle");
        if (paths.find(path) >= 0
                && schema.has("type")
                && !schema.path("type").asString("").equals("null")) found.put(path, PLAIN);
        meaningOf(schema.path("title"), schema.path("connect.parameters"), path)
                .ifPresent(meaning -> found.put(path, meaning));
        for (var member : schema.path("properties").properties()) {
            String child = path.isEmpty() ? member.getKey() : path + "." + member.getKey();
            refine(found, registered(member.getValue(), child, document, documents, depth + 1));
        }
        for (JsonNode part : schema.path("allOf"))
            refine(found, registered(part, path, document, documents, depth + 1));
        for (String union : List.of("oneOf", "anyOf")) {
            Map<String, JsonMeaning> either = new HashMap<>();
            for (JsonNode branch : schema.path(union))
                registered(branch, path, document, documents, depth + 1)
                        .forEach((at, meaning) -> either.merge(at, meaning, (one, other) -> agreed(at, one, other)));
            refine(found, either);
        }
        // Each element of a value that is an array is an event.
        if (path.isEmpty() && schema.has("items"))
            refine(found, registered(schema.path("items"), path, document, documents, depth + 1));
        if (!schema.has("$ref")) return found;
        String[] place = (schema.path("$ref").asString("") + "#").split("#", -1);
        JsonNode other = place[0].isEmpty() ? document : documents.get(place[0]);
        if (other == null) return found;
        if (place[1].isEmpty() || place[1].startsWith("/"))
            refine(found, registered(other.at(place[1]), path, other, documents, depth + 1));
        else
            for (JsonNode named : other.findParents("$id"))
                if (named.path("$id").asString("").equals("#" + place[1]))
                    refine(found, registered(named, path, other, documents, depth + 1));
        return found;
    }

    /** Adds what a schema that also holds for the value says. */
    private void refine(Map<String, JsonMeaning> found, Map<String, JsonMeaning> more) {
        more.forEach((path, meaning) -> found.merge(
                path,
                meaning,
                (one, other) -> one.equals(PLAIN) ? other : other.equals(PLAIN) ? one : agreed(path, one, other)));
    }

    private JsonMeaning agreed(String path, JsonMeaning one, JsonMeaning other) {
        return one.equals(other)
                ? one
                : new JsonMeaning.Ambiguous(source.readAs(paths.find(path)), format.parameter(RegistrySettings.URL));
    }

    private Optional<JsonMeaning> meaningOf(JsonNode typeName, JsonNode parameters, String path) {
        int field = paths.find(path);
        if (field < 0 || !typeName.isString()) return Optional.empty();
        if (typeName.asString().equals(DECIMAL))
            return Optional.of(new JsonMeaning.Decimal(
                    source.readAs(field), parameters.path("scale").asString("")));
        return TimeType.ofConnect(typeName.asString())
                .map(type -> new JsonMeaning.Time(type.into(source.readAs(field))));
    }
}
