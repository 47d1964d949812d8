package io.tidetable.kafka.time;

import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Finds the source's fields to which the schema of a JSON value gives a time type. The answers are by the fields' paths. */
public final class JsonSchemas {
    /** References may form a circle, and each union of them multiplies the ways. */
    private static final int MAX_STEPS = 100_000, MAX_DEPTH = 200;

    private final Schema paths;
    private final Schema source;
    private final Map<String, TimeType.Conversion> times = new HashMap<>();
    private int steps;

    private JsonSchemas(RecordFormat format) {
        paths = format.paths();
        source = format.schema();
    }

    /** @param schema as Kafka Connect's JsonConverter writes it, for the payload at that path */
    static Map<String, TimeType.Conversion> inConnect(JsonNode schema, String path, RecordFormat format) {
        var search = new JsonSchemas(format);
        search.connect(schema, path);
        return search.times;
    }

    /**
     * Confluent's converter gives a JSON Schema the name of Connect's type as its title.
     *
     * @param documents by name, the value's schema under the empty name and those that it refers to
     */
    public static Map<String, TimeType.Conversion> inRegistry(Map<String, JsonNode> documents, RecordFormat format) {
        var search = new JsonSchemas(format);
        documents.forEach((name, document) -> {
            if (name.isEmpty()) search.registered(document, "", document, documents, 0);
        });
        return search.times;
    }

    private void connect(JsonNode schema, String path) {
        note(schema.path("name"), path);
        for (JsonNode field : schema.path("fields"))
            connect(field, path + "." + field.path("field").asString(""));
    }

    private void registered(
            JsonNode schema, String path, JsonNode document, Map<String, JsonNode> documents, int depth) {
        if (!path.isEmpty() && paths.find(path) < 0 && paths.fieldsUnder(path).isEmpty()) return;
        if (++steps > MAX_STEPS || depth > MAX_DEPTH)
            throw new IllegalArgumentException("its references are too many, or form a circle");
        note(schema.path("title"), path);
        for (var member : schema.path("properties").properties())
            registered(
                    member.getValue(),
                    path.isEmpty() ? member.getKey() : path + "." + member.getKey(),
                    document,
                    documents,
                    depth + 1);
        for (String union : List.of("oneOf", "anyOf", "allOf"))
            for (JsonNode branch : schema.path(union)) registered(branch, path, document, documents, depth + 1);
        // Each element of a value that is an array is an event.
        if (path.isEmpty() && schema.has("items"))
            registered(schema.path("items"), path, document, documents, depth + 1);
        if (!schema.has("$ref")) return;
        String[] place = (schema.path("$ref").asString("") + "#").split("#", -1);
        JsonNode other = place[0].isEmpty() ? document : documents.get(place[0]);
        if (other == null) return;
        if (place[1].isEmpty() || place[1].startsWith("/"))
            registered(other.at(place[1]), path, other, documents, depth + 1);
        else
            for (JsonNode named : other.findParents("$id"))
                if (named.path("$id").asString("").equals("#" + place[1]))
                    registered(named, path, other, documents, depth + 1);
    }

    private void note(JsonNode typeName, String path) {
        int field = paths.find(path);
        if (field >= 0 && typeName.isString())
            TimeType.ofConnect(typeName.asString()).ifPresent(type -> times.put(path, type.into(source.readAs(field))));
    }
}
