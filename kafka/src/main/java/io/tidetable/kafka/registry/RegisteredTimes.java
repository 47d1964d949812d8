package io.tidetable.kafka.registry;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.time.JsonMeaning;
import io.tidetable.kafka.time.JsonSchemas;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The times in JSON values whose schemas a registry holds. Each schema is fetched once. One thread. */
public final class RegisteredTimes {
    private final RecordFormat format;
    private final Optional<SchemaRegistry> registry;
    private final Map<SchemaId, Supplier<Map<String, JsonMeaning>>> known = new HashMap<>();

    public RegisteredTimes(RecordFormat format) {
        this.format = format;
        registry = format.registry().map(SchemaRegistry::new);
    }

    /**
     * By path. There are none if the source names no registry.
     *
     * @throws RefusedException if the schema is missing or of no use
     * @throws org.apache.kafka.common.KafkaException if the record must wait for the registry
     */
    public Map<String, JsonMeaning> of(SchemaId id) {
        if (registry.isEmpty()) return Map.of();
        if (known.size() > RegistryValues.MAX_SCHEMAS) known.clear();
        return known.computeIfAbsent(id, this::fetch).get();
    }

    private Supplier<Map<String, JsonMeaning>> fetch(SchemaId id) {
        try {
            Map<String, JsonNode> documents = new HashMap<>();
            for (SchemaText text : registry.orElseThrow().texts(id))
                documents.putIfAbsent(text.name(), JsonMapper.shared().readTree(text.text()));
            Map<String, JsonMeaning> times = JsonSchemas.inRegistry(documents, format);
            return () -> times;
        } catch (IllegalArgumentException | JacksonException e) {
            return () -> {
                throw RefusedException.invalid("schema " + id + " cannot be used: " + e.getMessage());
            };
        }
    }
}
