package io.tidetable.client.internal.erasure;

import static java.util.function.Predicate.not;

import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.JointErasure.Part;
import io.tidetable.wire.jobs.NamedJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A new feed starts at its output's oldest record, which may make an erased row again. So an erasure watches the outputs that hold
 * its keys, and runs again in each job that begins to follow one, and in that job's followers. A new copy counts too: it takes no
 * old records, but those that wait in the upstream may yet make the row again, and the copy's history would keep its key.
 */
record OutputWatch(
        JobClients jobs,
        JobOutages outages,
        Function<ListedJob, Tidetable> clients,
        Function<ListedJob, Eraser> erasers) {
    /** The job's feeds. Ask before its part begins. */
    List<Part> followedBy(ListedJob job) {
        return outputsFollowedBy(job)
                .orElse(job.names().deployed() ? job.names().follows() : List.of())
                .stream()
                .map(output -> Part.followed(output, job.number()))
                .toList();
    }

    /** The job's outputs that may hold the keys. */
    List<Part> watchedIn(ListedJob job, List<Part> parts) {
        if (job.names().outputs().isEmpty()) return List.of();
        Predicate<String> holds = output -> false;
        for (Part part : job.partsAmong(parts))
            holds = holds.or(Optional.of(part)
                    .filter(not(Part::isAwaited))
                    .flatMap(own ->
                            outages.attempt(job.name(), () -> erasers.apply(job).outputsWithKeys(own.erasure())))
                    .orElse(output -> true));
        return job.names().outputs().stream().filter(holds).map(Part::watched).toList();
    }

    /** The jobs that have begun to follow a watched output, or cannot say yet whether they have. */
    List<ListedJob> newFollowers(List<Part> parts, List<ListedJob> all) {
        Stream<ListedJob> starting = jobs.directory().jobs().stream()
                .filter(NamedJob::isStarting)
                .map(job -> new ListedJob(new JobId(job.number(), job.name()), job.names()))
                .filter(job -> anyIsNew(job.names().follows(), job, parts));
        Stream<ListedJob> running = all.stream()
                .filter(job -> anyIsNew(job.names().follows(), job, parts))
                .filter(job -> outputsFollowedBy(job)
                        .map(outputs -> anyIsNew(outputs, job, parts))
                        .orElse(true));
        return Stream.concat(starting, running).toList();
    }

    /** Makes the erasure await the new followers, and ends the watch of the outputs that have dropped the keys. */
    void update(List<Part> parts, Supplier<List<ListedJob>> upstreamFirst) {
        // The outputs are asked first, so any feed that has read one of their records is found afterwards.
        List<Part> holding = upstreamFirst.get().stream()
                .filter(job -> job.names().outputs().stream().map(Part::watched).anyMatch(parts::contains))
                .flatMap(job -> watchedIn(job, parts).stream())
                .toList();
        Futures.await(jobs.main().refresh());
        List<ListedJob> all = upstreamFirst.get();
        List<ListedJob> found = newFollowers(parts, all);
        if (found.isEmpty()) parts.removeIf(part -> part.isWatched() && !holding.contains(part));
        List<ListedJob> again = new ArrayList<>();
        for (ListedJob job : all) {
            boolean isNew = found.contains(job) && outages.of(job.name()).isEmpty();
            if (!isNew && again.stream().noneMatch(upstream -> job.names().follows(upstream.names()))) continue;
            again.add(job);
            addNew(List.of(Part.awaited(job.number())), parts);
            addNew(followedBy(job), parts);
            addNew(watchedIn(job, parts), parts);
        }
    }

    private static void addNew(List<Part> more, List<Part> parts) {
        more.stream().filter(not(parts::contains)).forEach(parts::add);
    }

    private static boolean anyIsNew(List<String> outputs, ListedJob follower, List<Part> parts) {
        return outputs.stream()
                .anyMatch(output -> parts.contains(Part.watched(output))
                        && !parts.contains(Part.followed(output, follower.number())));
    }

    /** Empty if the job does not serve. Main also lists the feeds of a deploy that has yet to take effect, and may fail. */
    private Optional<List<String>> outputsFollowedBy(ListedJob job) {
        if (job.names().follows().isEmpty()) return Optional.of(List.of());
        return outages.attempt(job.name(), () -> {
            Tidetable follower = clients.apply(job);
            Futures.await(follower.refresh());
            return follower.map().catalog().feeds().followed().stream()
                    .map(Feed::output)
                    .filter(job.names().follows()::contains)
                    .toList();
        });
    }
}
