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
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.NamedJob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Runs an erasure in each job that has some of its rows, and looks for the keys in the other jobs. */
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
        Map<Tidetable, List<RowKey>> byJob = byJob(rows);
        Map<Tidetable, Erasure> begun = new LinkedHashMap<>();
        try {
            byJob.forEach((job, own) -> {
                List<KeyHolder> upstreams = new ArrayList<>();
                begun.forEach((upstream, erasure) -> {
                    if (!job.map()
                            .catalog()
                            .names()
                            .follows(upstream.map().catalog().names())) return;
                    FedRows.awaitFed(job, upstream, erasure.number());
                    upstreams.add(new KeyHolder.UpstreamErasure(
                            upstream.jobId().number(), upstream.jobId().name(), erasure.number()));
                });
                begun.put(job, eraser(job).erase(own, upstreams));
            });
            return joined(number(begun), begun, rows);
        } catch (RefusedException e) {
            if (begun.isEmpty()) throw e;
            throw new OutcomeUnknownException("the erasure was cut short, so run it again: " + e.getMessage(), null);
        }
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
        Map<Tidetable, List<RowKey>> byJob = byJob(rows);
        parts.forEach((job, own) -> eraser(job).resume(own, byJob.getOrDefault(job, List.of())));
    }

    private Map<Tidetable, List<RowKey>> byJob(List<RowKey> rows) {
        Map<Tidetable, List<RowKey>> unordered =
                FedRows.withCopies(rows, jobs).stream().collect(Collectors.groupingBy(row -> asker.jobOf(row.table())));
        unordered.keySet().forEach(job -> Futures.await(job.refresh()));
        Map<Tidetable, List<RowKey>> ordered = new LinkedHashMap<>();
        for (var job : JobDirectory.upstreamFirst(
                unordered.entrySet(), each -> each.getKey().map().catalog().names()))
            ordered.put(job.getKey(), job.getValue());
        // Maps of different ages can show a cycle.
        ordered.putAll(unordered);
        return ordered;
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
        eraser(jobs.main()).ask(Reply.Done.class, id -> new Request.RecordJointErasure(id, joint));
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

    private Erasure joined(long number, Map<Tidetable, Erasure> begun, List<RowKey> rows) {
        Map<JobId, Erasure> found = new LinkedHashMap<>();
        begun.forEach((job, erasure) -> found.put(job.jobId(), erasure));
        found.computeIfAbsent(
                JobId.MAIN, main -> search(main, jobs.main().map().catalog().names(), rows));
        for (NamedJob job : jobs.directory().jobs())
            if (!job.isStarting())
                found.computeIfAbsent(new JobId(job.number(), job.name()), id -> search(id, job.names(), rows));
        List<String> keptIn = new ArrayList<>();
        List<String> keptLetters = new ArrayList<>();
        List<String> waitsFor = new ArrayList<>();
        found.forEach((job, erasure) -> {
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

    /** A job that is down must not hold up another's erasure. Any of its tables may then have the keys. */
    private Erasure search(JobId job, JobNames names, List<RowKey> rows) {
        try {
            Tidetable client = asker.job(job.name());
            Deletions.Done seen = new Deletions(client, dispatchers.apply(client)).search(Set.copyOf(rows));
            return new Erasure(0, 0, 0, seen.keptIn(), seen.keptLetters(), List.of());
        } catch (RefusedException e) {
            return new Erasure(
                    0,
                    0,
                    0,
                    names.tables().stream()
                            .map(table -> table + " (not searched)")
                            .toList(),
                    List.of(),
                    List.of());
        }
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
