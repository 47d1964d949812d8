package io.tidetable.core.controller.view;

import io.tidetable.core.message.JobActivity;
import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Makes the {@link JobView} out of the heartbeats that one controller has had. */
public final class JobMonitor {
    private static final Comparator<TopicProgress> BY_NAME =
            Comparator.comparing(TopicProgress::source).thenComparing(TopicProgress::topic);

    private final Map<String, StageHealth> stages = new TreeMap<>();
    private final RecentReads reads;

    public JobMonitor(long now) {
        reads = new RecentReads(now);
    }

    /** Call once for each heartbeat. */
    public void heard(JobActivity activity, long now) {
        for (StageWork work : activity.stages())
            stages.computeIfAbsent(work.stage(), StageHealth::new).add(work, now);
        reads.add(activity.reads(), now);
    }

    /**
     * @param latest of each member
     * @param fetchers how many nodes share each topic. Until all have reported on a topic, its lag is unknown.
     */
    public JobView view(Stream<JobActivity> latest, int fetchers, int jobVersion, long intervalNanos, long now) {
        Map<TopicProgress, List<TopicProgress>> topics = new TreeMap<>(BY_NAME);
        latest.flatMap(activity -> activity.topics().stream())
                .forEach(share ->
                        topics.computeIfAbsent(share, _ -> new ArrayList<>()).add(share));
        return new JobView(
                stages.values().stream()
                        .map(stage -> stage.view(stage.isFailing(jobVersion, intervalNanos, now)))
                        .toList(),
                topics.values().stream().map(shares -> sum(shares, fetchers)).toList(),
                reads.view(now));
    }

    private static TopicProgress sum(List<TopicProgress> shares, int fetchers) {
        TopicProgress any = shares.getFirst();
        long unreported = shares.size() < fetchers ? TopicProgress.UNKNOWN : 0;
        return shares.stream()
                .reduce(
                        new TopicProgress(any.source(), any.topic(), unreported, 0, TopicProgress.Backfill.NONE),
                        TopicProgress::plus);
    }

    public static List<Problem> problems(JobView view) {
        Stream<Problem> failing = view.stages().stream()
                .filter(JobView.Stage::failing)
                .map(stage -> Problem.Code.FAILING_STAGE.fault("every record of stage '" + stage.name()
                        + "' fails, and becomes a dead letter; `dead-letters list` shows why"));
        Stream<Problem> backfills = view.topics().stream()
                .filter(topic -> topic.backfill().partitions() > 0)
                .map(topic -> Problem.Code.BACKFILL.note("Kafka source '" + topic.source() + "' is backfilling topic "
                        + topic.topic() + ", so reads may lack its records"));
        return Stream.concat(failing, backfills).toList();
    }
}
