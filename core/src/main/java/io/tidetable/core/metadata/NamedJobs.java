package io.tidetable.core.metadata;

import static java.util.function.Predicate.not;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.NamedJob;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the control log of the job main knows of the other jobs. Each of those has a control log of its own.
 *
 * @param foundings those of the jobs that are starting
 * @param erasures the latest, oldest first
 */
public record NamedJobs(JobDirectory directory, List<Founding> foundings, List<JointErasure> erasures) {
    static final NamedJobs NONE = new NamedJobs(JobDirectory.EMPTY, List.of(), List.of());
    private static final int KEPT_ERASURES = 10_000;

    /**
     * @param seeds the addresses of the nodes whose children found the job
     * @param absent those of the first five seeds that are down. They only hold places among the voters.
     */
    public record Founding(
            long job,
            List<String> seeds,
            JobSpec first,
            @Since(Format.V7) List<Peer> absent) {}

    public Optional<Founding> founding(long job) {
        return foundings.stream().filter(founding -> founding.job == job).findFirst();
    }

    public Optional<JointErasure> erasure(long number) {
        return erasures.stream().filter(erasure -> erasure.number() == number).findFirst();
    }

    /** The erasures that some job is yet to begin, or may have to begin again. */
    public Stream<JointErasure> awaitingErasures() {
        return erasures.stream().filter(JointErasure::isOpen);
    }

    NamedJobs with(Decision.AddJob add) {
        JobDirectory next = directory.with(add.job());
        var founding = new Founding(next.lastNumber(), add.seeds(), add.first(), add.absent());
        return new NamedJobs(
                next, Stream.concat(foundings.stream(), Stream.of(founding)).toList(), erasures);
    }

    NamedJobs with(JobChange change) {
        JobDirectory next = directory.with(change);
        List<Founding> unfinished = foundings.stream()
                .filter(founding ->
                        next.numbered(founding.job).filter(NamedJob::isStarting).isPresent())
                .toList();
        return new NamedJobs(next, unfinished, erasures);
    }

    /** What must go before that decision, so that the pending erasures learn of the feeds which it ends. */
    public Optional<Decision.EndFeeds> feedsEndedBy(Decision decision, JobNames ofMain) {
        return switch (decision) {
            case Decision.Deploy deploy ->
                ended(
                        JobDirectory.MAIN_NUMBER,
                        ofMain.follows(),
                        deploy.catalog().names().follows());
            case Decision.ChangeJob(JobChange change) ->
                ended(
                        change.job(),
                        followedBy(change.job(), directory),
                        followedBy(change.job(), directory.with(change)));
            default -> Optional.empty();
        };
    }

    private Optional<Decision.EndFeeds> ended(long job, List<String> before, List<String> after) {
        List<String> watched = before.stream()
                .filter(not(after::contains))
                .filter(output ->
                        erasures.stream().anyMatch(each -> each.parts().contains(JointErasure.Part.watched(output))))
                .toList();
        return watched.isEmpty() ? Optional.empty() : Optional.of(new Decision.EndFeeds(job, watched));
    }

    private static List<String> followedBy(long job, JobDirectory directory) {
        return directory.numbered(job).map(named -> named.names().follows()).orElse(List.of());
    }

    NamedJobs with(Decision.EndFeeds end, JobNames ofMain, long stateVersion) {
        Map<Long, JobNames> all = new TreeMap<>(Map.of(JobDirectory.MAIN_NUMBER, ofMain));
        directory.jobs().forEach(job -> all.put(job.number(), job.names()));
        Map<Long, JobNames> reached = new TreeMap<>();
        for (var job : JobDirectory.upstreamFirst(all.entrySet(), Map.Entry::getValue))
            if (job.getKey() == end.job() || reached.values().stream().anyMatch(job.getValue()::follows))
                reached.put(job.getKey(), job.getValue());
        return new NamedJobs(
                directory,
                foundings,
                erasures.stream()
                        .map(erasure -> erasure.afterFeeds(end.job(), end.outputs(), reached, stateVersion))
                        .toList());
    }

    NamedJobs with(JointErasure erasure) {
        if (erasure(erasure.number()).isPresent())
            return new NamedJobs(
                    directory,
                    foundings,
                    erasures.stream()
                            .map(known -> known.number() == erasure.number() ? known.mergedWith(erasure) : known)
                            .toList());
        Stream<JointErasure> kept = erasures.stream().skip(erasures.size() < KEPT_ERASURES ? 0 : 1);
        return new NamedJobs(
                directory, foundings, Stream.concat(kept, Stream.of(erasure)).toList());
    }
}
