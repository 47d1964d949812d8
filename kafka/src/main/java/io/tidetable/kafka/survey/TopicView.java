package io.tidetable.kafka.survey;

import io.tidetable.kafka.common.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A topic as one broker describes it.
 *
 * @param leaders the id of each partition's leader, or -1 where there is none
 */
public record TopicView(Topic topic, List<Integer> leaders) {
    /** @param last the topic as it was described before, if it was. A question by its id takes one round trip, and one by name two. */
    public static TopicView ask(Admin admin, String name, @Nullable Topic last, Duration timeout)
            throws ExecutionException, InterruptedException {
        var options = new DescribeTopicsOptions().timeoutMs((int) timeout.toMillis());
        Uuid id = last == null ? Uuid.ZERO_UUID : Uuid.fromString(last.id());
        try {
            if (!id.equals(Uuid.ZERO_UUID))
                return only(admin.describeTopics(TopicCollection.ofTopicIds(List.of(id)), options)
                        .allTopicIds()
                        .get());
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TimeoutException) throw e;
        }
        return only(admin.describeTopics(List.of(name), options).allTopicNames().get());
    }

    private static TopicView only(Map<?, TopicDescription> topics) {
        TopicDescription topic = topics.values().iterator().next();
        return new TopicView(
                new Topic(
                        topic.name(),
                        topic.topicId().toString(),
                        topic.partitions().size()),
                topic.partitions().stream()
                        .map(partition -> partition.leader() == null
                                ? -1
                                : partition.leader().id())
                        .toList());
    }
}
