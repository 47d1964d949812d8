package io.tidetable.kafka.source;

import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.common.Topic;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the parameters that move a source to another place in its topics. Each names a new reading, and so acts once. */
public final class Rewind {
    private Rewind() {}

    /**
     * @param topic one of the source's, or null for all of them
     * @param where as {@code start} takes it
     * @throws IllegalArgumentException with the cause
     */
    public static List<JobSpec.Parameter> parameters(
            String source,
            @Nullable String topic,
            String where,
            List<JobSpec.Parameter> running,
            Catalog catalog,
            List<Reply.StreamOffset> streams) {
        Start start = Start.parse(where);
        List<SourceSettings> topics = SourceSettings.parseAll(running, catalog).stream()
                .filter(each -> each.source().name().equals(source)
                        && (topic == null || each.topic().equals(topic)))
                .toList();
        if (topics.isEmpty())
            throw new IllegalArgumentException(
                    "source '" + source + "' reads no Kafka topic" + (topic == null ? "" : " called '" + topic + "'"));
        if (topics.size() > 1 && start instanceof Start.Offsets)
            throw new IllegalArgumentException("offsets hold for one topic, so name it with --topic");
        return topics.stream()
                .map(each -> new JobSpec.Parameter(
                        each.startParameter(), where + "@" + next(each, streams).reading()))
                .toList();
    }

    private static Topic next(SourceSettings settings, List<Reply.StreamOffset> streams) {
        Topic named = new Topic(settings.topic(), "", 0);
        Topic next =
                named
                        .readingsAmong(streams.stream()
                                .filter(at -> at.source() == settings.sourceNumber())
                                .toList())
                        .stream()
                        .filter(ReadingState::isUnderWay)
                        .findFirst()
                        .map(at -> named.withReading(
                                        at.stream().substring(named.namePrefix().length()))
                                .next())
                        .orElseThrow(() -> new IllegalArgumentException("topic " + settings.topic()
                                + " is not being read yet, or waits for a start: see status"));
        // A reading starts once. That one may start at any moment, and would then ignore the new place.
        if (next.reading().equals(settings.startFor()))
            throw new IllegalArgumentException("an earlier rewind of topic " + settings.topic()
                    + " has yet to take effect, so try again. If status says that it cannot, deploy with "
                    + settings.startParameter() + "=WHERE@" + next.reading());
        return next;
    }
}
