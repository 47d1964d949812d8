package io.tidetable.wire.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's named jobs. The job {@link #MAIN} is not among them.
 *
 * @param revision rises with each change
 * @param lastNumber that of the newest job there has been. A job up to that number which is not listed has been removed.
 */
public record JobDirectory(long revision, long lastNumber, List<NamedJob> jobs) {
    /** The first job, which runs in the nodes' own processes. */
    public static final String MAIN = "main";

    public static final long MAIN_NUMBER = 0;
    public static final int MAX_JOBS = 15;
    public static final JobDirectory EMPTY = new JobDirectory(0, 0, List.of());

    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");

    /** Why no job can have that name, if none can. */
    public static Optional<String> nameProblem(String name) {
        return NAME.matcher(name).matches()
                ? Optional.empty()
                : Optional.of(
                        "a job's name is up to 64 letters, digits and the signs _ and -, and starts with a letter");
    }

    public Optional<NamedJob> named(String name) {
        return find(job -> job.name().equals(name));
    }

    public Optional<NamedJob> numbered(long number) {
        return find(job -> job.number() == number);
    }

    public Optional<NamedJob> find(Predicate<NamedJob> wanted) {
        return jobs.stream().filter(wanted).findFirst();
    }

    public boolean wasRemoved(long number) {
        return number != MAIN_NUMBER && number <= lastNumber && numbered(number).isEmpty();
    }

    /** What all named jobs together take of each node's memory-limit. */
    public long memoryBytes() {
        return jobs.stream().mapToLong(job -> job.resources().memoryBytes()).sum();
    }

    /** The refusal for giving those names to the job of that number, if one is taken or its feeds would form a cycle. */
    public Optional<String> clash(long number, JobNames names, JobNames ofMain) {
        Map<String, JobNames> others = new LinkedHashMap<>();
        if (number != MAIN_NUMBER) others.put(MAIN, ofMain);
        for (NamedJob other : jobs) if (other.number() != number) others.put(other.name(), other.names());
        Optional<String> taken = others.entrySet().stream()
                .flatMap(other -> names.clashWith(other.getKey(), other.getValue()).stream())
                .findFirst();
        List<JobNames> all =
                Stream.concat(others.values().stream(), Stream.of(names)).toList();
        return taken.isPresent() || upstreamFirst(all, Function.identity()).size() == all.size()
                ? taken
                : Optional.of(
                        "the job would follow itself, directly or through other jobs, and feeds must form no cycle");
    }

    /** Those jobs, each after all that it follows. The jobs of a cycle, and their followers, are left out. */
    public static <T> List<T> upstreamFirst(Collection<T> jobs, Function<T, JobNames> names) {
        List<T> left = new ArrayList<>(jobs);
        List<T> sorted = new ArrayList<>();
        while (true) {
            Optional<T> next = left.stream()
                    .filter(job ->
                            left.stream().noneMatch(other -> names.apply(job).follows(names.apply(other))))
                    .findFirst();
            if (next.isEmpty()) return sorted;
            left.remove(next.get());
            sorted.add(next.get());
        }
    }

    /** The names of the jobs that have a feed of that output. */
    public List<String> followersOf(String output, JobNames ofMain) {
        return Stream.concat(
                        Stream.of(MAIN).filter(main -> ofMain.follows().contains(output)),
                        jobs.stream()
                                .filter(job -> job.names().follows().contains(output))
                                .map(NamedJob::name))
                .toList();
    }

    /** Why such a job cannot be added, if it cannot. */
    public Optional<String> objectionToAdding(NewJob job, long roomBytes, JobNames ofMain) {
        if (job.name().equals(MAIN) || named(job.name()).isPresent())
            return Optional.of(
                    "a job named '" + job.name() + "' has been deployed meanwhile: run this again to replace it");
        if (jobs.size() >= MAX_JOBS) return Optional.of("a cluster runs at most " + MAX_JOBS + " jobs beside main");
        return nameProblem(job.name())
                .or(job.resources()::problem)
                .or(() -> clash(lastNumber + 1, job.names(), ofMain))
                .or(() -> lackOfMemory(job.name(), job.resources().memoryBytes(), roomBytes - memoryBytes()));
    }

    /** Why that change cannot be made, if it cannot. */
    public Optional<String> objectionTo(JobChange change, JobNames ofMain) {
        NamedJob job = numbered(change.job()).orElse(null);
        if (job == null) return Optional.of("the job has been removed");
        if (change instanceof JobChange.Claim claim) return clash(job.number(), claim.names(), ofMain);
        if (change instanceof JobChange.Resize resize)
            return objectionToResizing(job, resize.resources(), resize.roomBytes());
        return Optional.empty();
    }

    public JobDirectory with(NewJob job) {
        Set<Integer> taken = jobs.stream().map(NamedJob::slot).collect(Collectors.toSet());
        int slot = 0;
        while (taken.contains(slot)) slot++;
        var added = new NamedJob(
                lastNumber + 1, job.name(), slot, job.resources(), job.names().reservedWith(job.names()));
        return new JobDirectory(
                revision + 1,
                added.number(),
                Stream.concat(jobs.stream(), Stream.of(added)).toList());
    }

    public JobDirectory with(JobChange change) {
        return new JobDirectory(
                revision + 1,
                lastNumber,
                jobs.stream()
                        .flatMap(job -> job.number() == change.job() ? changed(job, change) : Stream.of(job))
                        .toList());
    }

    private static Stream<NamedJob> changed(NamedJob job, JobChange change) {
        if (change instanceof JobChange.Claim claim)
            return Stream.of(job.with(job.names().after(claim.names())));
        if (change instanceof JobChange.Resize resize) return Stream.of(job.with(resize.resources()));
        return Stream.empty();
    }

    private Optional<String> objectionToResizing(NamedJob job, JobResources asked, long roomBytes) {
        JobResources present = job.resources();
        if (asked.partitions() != present.partitions())
            return Optional.of("job '" + job.name() + "' has " + present.partitions()
                    + " partitions, and that number is fixed for its life");
        if (asked.memoryBytes() <= present.memoryBytes()) return asked.problem();
        return asked.problem()
                .or(() -> lackOfMemory(
                        job.name(), asked.memoryBytes(), roomBytes - memoryBytes() + present.memoryBytes()));
    }

    private static Optional<String> lackOfMemory(String name, long wantedBytes, long freeBytes) {
        if (wantedBytes <= freeBytes) return Optional.empty();
        return Optional.of(
                "job '%s' does not fit in memory: it needs %d MiB on each node, and the other jobs leave %d MiB on the fullest."
                                .formatted(name, wantedBytes >> 20, Math.max(0, freeBytes) >> 20)
                        + " Give this job or another less --memory, remove a job, or raise the nodes' memory-limit");
    }
}
