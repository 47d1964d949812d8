package io.tidetable.client.json;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobStatus;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The cluster's status and catalog as JSON, with names in snake case. */
public final class StatusJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .build();

    private StatusJson() {}

    public static String toText(Status status) {
        ObjectNode json = MAPPER.valueToTree(status);
        // A reader whose clock differs needs it to tell how old an epoch is.
        json.put("time_millis", System.currentTimeMillis());
        return MAPPER.writeValueAsString(json.set("tables", MAPPER.valueToTree(status.tables())));
    }

    public static String toText(Catalog catalog) {
        return MAPPER.writeValueAsString(catalog);
    }

    public static String ofJobs(List<JobStatus> jobs) {
        return MAPPER.writeValueAsString(Map.of("jobs", jobs));
    }
}
