package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Names the way in which a job has a source's Kafka records turned into events. A node leaves out of an event what the source
 * does not declare, so an event that was packed for one job must not be given to a job that wants it otherwise.
 */
public final class KafkaFormat {
    private KafkaFormat() {}

    /** A hash of the source's fields, of which of them are dropped or renamed, and of its Kafka parameters. Never 0. */
    public static long of(Catalog catalog, int sourceNumber, List<JobSpec.Parameter> parameters) {
        Catalog.Source source = catalog.sources().get(sourceNumber);
        Set<String> dropped = new TreeSet<>(DroppedFields.of(catalog, source.name()));
        List<String> own = parameters.stream()
                .filter(parameter -> parameter.name().startsWith("kafka." + source.name() + "."))
                .map(JobSpec.Parameter::toString)
                .sorted()
                .toList();
        SourceNames names = DeclaredNames.stored(catalog, source.name());
        String declared = names.former().stream().map(FormerName::toString).collect(Collectors.joining());
        byte[] text = (source.fields() + " " + own + String.join(",", dropped) + declared
                        + String.join(",", names.optional()))
                .getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(text, 0, text.length) | 1;
    }
}
