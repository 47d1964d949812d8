package io.tidetable.client.json;

import io.tidetable.wire.Status;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The cluster's status as JSON, with names in snake case. */
public final class StatusJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private StatusJson() {}

    public static String toText(Status status) {
        return MAPPER.writeValueAsString(status);
    }
}
