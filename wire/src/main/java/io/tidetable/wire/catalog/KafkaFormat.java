package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Names the way in which a job has a source's Kafka records turned into events. A node leaves out of an event what the source
 * does not declare, so an event that was packed for one job must not be given to a job that wants it otherwise.
 */
public final class KafkaFormat {
    private KafkaFormat() {}

    /** A hash of the source's fields and Kafka parameters. Never 0. */
    public static long of(Catalog.Source source, List<JobSpec.Parameter> parameters) {
        List<String> own = parameters.stream()
                .filter(parameter -> parameter.name().startsWith("kafka." + source.name() + "."))
                .map(JobSpec.Parameter::toString)
                .sorted()
                .toList();
        byte[] text = (source.fields() + " " + own).getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(text, 0, text.length) | 1;
    }
}
