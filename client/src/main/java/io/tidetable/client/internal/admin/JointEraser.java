package io.tidetable.client.internal.admin;

import io.tidetable.client.Erasure;
import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.NamedJob;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs an erasure in every job. One that has none of the rows may still have the keys in its history, from its events or its feeds. */
public final class JointEraser {
    private final Tidetable asker;
    private final JobClients jobs;
    private final Function<Tidetable, Dispatcher> dispatchers;

    public JointEraser(Tidetable asker, JobClients jobs, Function<Tidetable, Dispatcher> dispatchers) {
        this.asker = asker;
        this.jobs = jobs;
        this.dispatchers = dispatchers;
    }

    public Erasure erase(List<RowKey> rows) {
        Futures.await(jobs.main().refresh());
        if (jobs.directory().jobs().isEmpty() || rows.isEmpty())
            return eraser(asker).erase(rows, List.of());
        Map<String, List<RowKey>> byJob = byJob(rows);
        FedRows.requireOriginals(byJob.values().stream().flatMap(List::stream).toList(), asker, jobs);
        Map<Tidetable, Erasure> begun = new LinkedHashMap<>();
        for (String name : inOrder(byJob.keySet())) {
            List<RowKey> own = byJob.getOrDefault(name, keysAlone(rows));
            if (own.isEmpty()) continue;
            try {
                Tidetable job = asker.job(name);
                begun.put(job, eraser(job).erase(own, awaitUpstreams(job, begun)));
            } catch (RefusedException | OutcomeUnknownException e) {
                if (begun.isEmpty()) throw e;
                List<String> done =
                        begun.keySet().stream().map(job -> job.jobId().name()).toList();
                throw new OutcomeUnknownException(
                        "the erasure goes on in the jobs %s, but stopped at job '%s', so run it again: %s"
                                .formatted(done, name, e.getMessage()),
                        null);
            }
        }
        return joined(number(begun), begun);
    }

    public Erasure.Progress progress(long number) {
        if (number < JointErasure.FIRST_NUMBER) return eraser(asker).progress(number);
        int partitions = 0;
        Set<String> nodes = new TreeSet<>();
        List<String> waitsFor = new ArrayList<>();
        boolean needsKeys = false;
        for (Map.Entry<Tidetable, Long> part : parts(number).entrySet()) {
            Erasure.Progress progress = eraser(part.getKey()).progress(part.getValue());
            partitions += progress.partitions();
            nodes.addAll(progress.nodes());
            waitsFor.addAll(inJob(part.getKey().jobId(), progress.waitsFor()));
            needsKeys |= progress.needsKeys();
        }
        return new Erasure.Progress(partitions, List.copyOf(nodes), waitsFor, needsKeys);
    }

    public void resume(long number, List<RowKey> rows) {
        Map<Tidetable, Long> parts = number < JointErasure.FIRST_NUMBER ? Map.of(asker, number) : parts(number);
        Map<String, List<RowKey>> byJob = byJob(rows);
        parts.forEach((job, own) ->
                eraser(job).resume(own, byJob.getOrDefault(job.jobId().name(), keysAlone(rows))));
    }

    private Map<String, List<RowKey>> byJob(List<RowKey> rows) {
        return FedRows.withCopies(rows, jobs).stream()
                .collect(Collectors.groupingBy(
                        row -> asker.jobOf(row.table()).jobId().name()));
    }

    /**
     * What to erase in a job that has none of the rows: their keys, in the one table that every job has. A dead letter's own key
     * means nothing in another job.
     */
    private static List<RowKey> keysAlone(List<RowKey> rows) {
        return rows.stream()
                .filter(row -> !row.table().equals(Catalog.DEAD_LETTERS))
                .map(row -> new RowKey(Catalog.DEAD_LETTERS, row.key()))
                .toList();
    }

    /**
     * The jobs' names, each after the jobs that it follows. The owners of the rows come as early as that allows, so that a job which
     * is down keeps only its followers' rows from being erased.
     */
    private List<String> inOrder(Set<String> owners) {
        Map<String, JobNames> all = new LinkedHashMap<>();
        all.put(JobDirectory.MAIN, jobs.main().map().catalog().names());
        for (NamedJob job : jobs.directory().jobs()) if (!job.isStarting()) all.put(job.name(), job.names());
        Set<String> needed = new HashSet<>(owners);
        var sorted = JobDirectory.upstreamFirst(all.entrySet(), Map.Entry::getValue);
        for (int i = sorted.size() - 1; i >= 0; i--) {
            var job = sorted.get(i);
            if (sorted.stream()
                    .anyMatch(next ->
                            needed.contains(next.getKey()) && next.getValue().follows(job.getValue())))
                needed.add(job.getKey());
        }
        // Maps of different ages can show a cycle, whose jobs the sorting leaves out.
        return Stream.of(sorted.stream().map(Map.Entry::getKey).toList(), all.keySet(), owners)
                .flatMap(Collection::stream)
                .distinct()
                .sorted(Comparator.comparing(name -> !needed.contains(name)))
                .toList();
    }

    /** Waits until the job's feeds have passed the erasures of its upstreams, and returns those erasures. */
    private static List<KeyHolder> awaitUpstreams(Tidetable job, Map<Tidetable, Erasure> begun) {
        Futures.await(job.refresh());
        List<KeyHolder> upstreams = new ArrayList<>();
        begun.forEach((upstream, erasure) -> {
            if (!job.map().catalog().names().follows(upstream.map().catalog().names())) return;
            FedRows.awaitFed(job, upstream, erasure.number());
            upstreams.add(new KeyHolder.UpstreamErasure(
                    upstream.jobId().number(), upstream.jobId().name(), erasure.number()));
        });
        return upstreams;
    }

    /** An erasure in main alone keeps its own number. */
    private long number(Map<Tidetable, Erasure> begun) {
        if (asker.jobId().isMain() && begun.keySet().equals(Set.of(asker)))
            return begun.values().iterator().next().number();
        var joint = new JointErasure(
                ThreadLocalRandom.current().nextLong(JointErasure.FIRST_NUMBER, 2 * JointErasure.FIRST_NUMBER),
                begun.entrySet().stream()
                        .map(part -> new JointErasure.Part(
                                part.getKey().jobId().number(), part.getValue().number()))
                        .toList());
        eraser(jobs.main()).ask(Reply.Done.class, id -> new AdminRequest.RecordJointErasure(id, joint));
        return joint.number();
    }

    /** A job that has been removed has no part any more, since its files go whole. */
    private Map<Tidetable, Long> parts(long number) {
        JointErasure joint = eraser(jobs.main())
                .ask(Reply.ErasureParts.class, id -> new Request.GetJointErasure(id, number))
                .erasure();
        Futures.await(jobs.main().refresh());
        Map<Tidetable, Long> parts = new LinkedHashMap<>();
        for (JointErasure.Part part : joint.parts()) {
            if (part.job() == JobDirectory.MAIN_NUMBER) parts.put(jobs.main(), part.erasure());
            jobs.directory()
                    .numbered(part.job())
                    .ifPresent(job -> parts.put(Futures.await(jobs.of(job)), part.erasure()));
        }
        return parts;
    }

    private static Erasure joined(long number, Map<Tidetable, Erasure> begun) {
        List<String> keptIn = new ArrayList<>();
        List<String> keptLetters = new ArrayList<>();
        List<String> waitsFor = new ArrayList<>();
        begun.forEach((client, erasure) -> {
            JobId job = client.jobId();
            for (String table : erasure.keptIn())
                keptIn.addAll(table.equals(Catalog.DEAD_LETTERS) ? inJob(job, List.of(table)) : List.of(table));
            keptLetters.addAll(inJob(job, erasure.keptLetters()));
            waitsFor.addAll(inJob(job, erasure.waitsFor()));
        });
        return new Erasure(
                number,
                begun.values().stream().mapToInt(Erasure::rows).sum(),
                begun.values().stream().mapToInt(Erasure::deadLetters).sum(),
                keptIn,
                keptLetters,
                waitsFor);
    }

    private static List<String> inJob(JobId job, List<String> things) {
        return job.isMain()
                ? things
                : things.stream()
                        .map(thing -> thing + " (job " + job.name() + ")")
                        .toList();
    }

    private Eraser eraser(Tidetable job) {
        return new Eraser(job, dispatchers.apply(job));
    }
}
