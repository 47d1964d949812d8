package io.tidetable.client.internal.erasure;

import static java.util.function.Predicate.not;

import io.tidetable.client.Erasure;
import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.internal.erasure.Eraser.Upstreams;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.JointErasure.Kept;
import io.tidetable.wire.jobs.JointErasure.Part;
import io.tidetable.wire.jobs.NamedJob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs an erasure in every job. One that has none of the rows may still have the keys in its history, from its events or its feeds.
 * A job that cannot begin its part is awaited, and the controller of main begins that part later. So is a job that begins
 * to follow an output with the keys: see {@link OutputWatch}. An instance serves one call.
 */
public final class JointEraser {
    private static final String AWAITED = "a job that does not serve, or whose feeds are paused or behind";
    private static final String LAST_LOOK = "a last search of the tables, once the waiting records have been folded";

    private final JobOutages outages = new JobOutages();
    private final JobOutages stalledFeeds = new JobOutages();
    private final OutputWatch watch;
    private final Tidetable asker;
    private final JobClients jobs;
    private final Function<Tidetable, Dispatcher> dispatchers;

    public JointEraser(Tidetable asker, JobClients jobs, Function<Tidetable, Dispatcher> dispatchers) {
        this.asker = asker;
        this.jobs = jobs;
        this.dispatchers = dispatchers;
        watch = new OutputWatch(jobs, outages, job -> asker.job(job.name()), this::eraser);
    }

    public Erasure erase(List<RowKey> named) {
        Futures.await(jobs.main().refresh());
        if (jobs.directory().jobs().isEmpty() || named.isEmpty()) {
            Eraser.Begun alone = eraser(asker).erase(named, Upstreams.NONE, true);
            return inMainAlone(alone.erasure(), alone.hasWaitingRecords(), named);
        }
        var rows = new ErasedRows(named, asker, jobs, outages);
        rows.requireOriginals();
        Set<String> owners = rows.owners();
        List<Part> parts = new ArrayList<>();
        List<Part> outputs = new ArrayList<>();
        Map<JobId, Erasure> begun = new LinkedHashMap<>();
        List<Part> lastLooks = new ArrayList<>();
        for (ListedJob job : upstreamFirst()) {
            List<RowKey> own = rows.in(job.name());
            if (own.isEmpty()) continue;
            if (owners.stream().allMatch(owner -> outages.of(owner).isPresent())) break;
            try {
                outputs.addAll(watch.followedBy(job));
                Optional<Upstreams> upstreams = awaitUpstreams(job, own, parts);
                // Named rows go at once. They go again when the feeds, which may bring them back, have caught up.
                if (upstreams.isPresent() || owners.contains(job.name()))
                    begin(job, own, upstreams.orElse(Upstreams.NONE), true, parts)
                            .ifPresent(part -> {
                                begun.put(job.id(), part.erasure());
                                if (part.hasWaitingRecords() && upstreams.isPresent())
                                    lastLooks.addAll(lastLookIn(job.number()));
                            });
                if (upstreams.isEmpty() || !begun.containsKey(job.id())) parts.add(Part.awaited(job.number()));
                outputs.addAll(watch.watchedIn(job, parts));
            } catch (RefusedException e) {
                throw stopped(job.name(), e, begun.keySet());
            }
        }
        for (String owner : owners)
            if (outages.of(owner).isPresent())
                throw stopped(owner, outages.of(owner).orElseThrow(), begun.keySet());
        if (asker.jobId().isMain() && parts.size() == 1 && begun.containsKey(asker.jobId()))
            return inMainAlone(joined(parts.get(0).erasure(), begun, parts), !lastLooks.isEmpty(), named);
        long number = ThreadLocalRandom.current().nextLong(JointErasure.FIRST_NUMBER, 2 * JointErasure.FIRST_NUMBER);
        List<RowKey> shared = acrossJobs(named);
        if (!shared.isEmpty() && outputs.stream().anyMatch(Part::isWatched)) parts.addAll(outputs);
        Erasure erasure = joined(number, begun, parts);
        if (!shared.isEmpty()) parts.addAll(lastLooks);
        record(jointOf(erasure, parts, shared), shared);
        return erasure;
    }

    /** An erasure in main alone keeps its own number. It needs a record only if waiting records or a later job could bring its keys to other tables. */
    private Erasure inMainAlone(Erasure erasure, boolean hasWaitingRecords, List<RowKey> named) {
        List<Part> parts = new ArrayList<>(List.of(new Part(JobDirectory.MAIN_NUMBER, erasure.number())));
        List<RowKey> shared = acrossJobs(named);
        if (shared.isEmpty() || erasure.waitsFor().isEmpty()) return erasure;
        parts.addAll(watch.watchedIn(main(), parts));
        if (hasWaitingRecords) parts.addAll(lastLookIn(JobDirectory.MAIN_NUMBER));
        if (parts.size() > 1) record(jointOf(erasure, parts, shared), shared);
        return erasure;
    }

    /** The parts by which a job is searched once more, when its waiting records have been folded. */
    private static List<Part> lastLookIn(long job) {
        return List.of(Part.awaited(job), Part.folding(job));
    }

    private JointErasure jointOf(Erasure erasure, List<Part> parts, List<RowKey> shared) {
        List<Kept> told = erasure.keptIn().stream().map(Kept::spared).toList();
        return new JointErasure(
                erasure.number(),
                parts,
                shared.size(),
                told,
                Eraser.checkOf(shared, jobs.main().map().catalog()));
    }

    public Erasure.Progress progress(long number) {
        Reply.ErasureParts joint = find(number).orElse(null);
        if (joint == null) return eraser(asker).progress(number);
        Erasure.Progress progress = progress(joint);
        if (!progress.gone() || !joint.erasure().isOpen()) return progress;
        // A job that is deployed after the caller has heard of the end must not lose a row that was made anew.
        record(joint.erasure().ended(), List.of());
        return progress(fetch(number));
    }

    private Erasure.Progress progress(Reply.ErasureParts joint) {
        int partitions = 0;
        Set<String> nodes = new TreeSet<>();
        Set<String> waitsFor = new LinkedHashSet<>();
        boolean needsKeys = joint.needsKeys();
        for (ListedJob job : upstreamFirst()) {
            String awaited = joint.erasure().parts().contains(Part.folding(job.number())) ? LAST_LOOK : AWAITED;
            for (Part part : job.partsAmong(joint.erasure().parts())) {
                Erasure.Progress progress = Optional.of(part)
                        .filter(not(Part::isAwaited))
                        .flatMap(own ->
                                outages.attempt(job.name(), () -> eraser(job).progress(own.erasure())))
                        .orElse(new Erasure.Progress(
                                0, List.of(), List.of(part.isAwaited() ? awaited : AWAITED), false));
                partitions += progress.partitions();
                nodes.addAll(progress.nodes());
                waitsFor.addAll(inJob(job.id(), progress.waitsFor()));
                needsKeys |= progress.needsKeys();
            }
        }
        for (ListedJob job : watch.newFollowers(joint.erasure().parts(), upstreamFirst()))
            waitsFor.addAll(inJob(job.id(), List.of(AWAITED)));
        List<String> undecided = undecidedIn(joint.erasure());
        for (String table : undecided) waitsFor.add("you to erase or spare the keys in table '" + table + "'");
        for (Kept table : joint.erasure().kept())
            if (table.erasure() > 0 && !progress(table.erasure()).gone())
                waitsFor.add("erasure %d, of table '%s'".formatted(table.erasure(), table.table()));
        return new Erasure.Progress(partitions, List.copyOf(nodes), List.copyOf(waitsFor), needsKeys, undecided);
    }

    private List<String> undecidedIn(JointErasure joint) {
        return joint.undecidedTables().stream()
                .filter(table -> ErasedRows.exists(table, jobs))
                .toList();
    }

    public void spare(long number, String table) {
        JointErasure joint = find(number)
                .map(Reply.ErasureParts::erasure)
                .filter(found -> found.kept().stream().map(Kept::table).anyMatch(table::equals))
                .orElseThrow(() -> RefusedException.invalid(
                        "erasure %d has not found its keys in table '%s'".formatted(number, table)));
        record(joint.withKept(List.of(Kept.spared(table))), List.of());
    }

    public void resume(long number, List<RowKey> named) {
        Reply.ErasureParts joint = find(number).orElse(null);
        if (joint == null) {
            eraser(asker)
                    .resume(
                            number,
                            new ErasedRows(named, asker, jobs, outages)
                                    .in(asker.jobId().name()));
            return;
        }
        var rows = ErasedRows.later(named, asker, jobs, outages);
        List<String> added = undecidedIn(joint.erasure()).stream()
                .filter(rows.tables()::contains)
                .toList();
        if (!added.isEmpty()) {
            long further = erase(named).number();
            // That has taken a while, and older parts would undo what has happened since.
            record(
                    fetch(number)
                            .erasure()
                            .withKept(added.stream()
                                    .map(table -> new Kept(table, further))
                                    .toList()),
                    List.of());
            return;
        }
        if (joint.needsKeys()) Eraser.requireRows(number, joint.erasure().namedRows(), acrossJobs(named));
        // The parts come first, since their waiting records may show that these are the wrong keys.
        for (ListedJob job : upstreamFirst())
            for (Part part : job.partsAmong(joint.erasure().parts()))
                if (!part.isAwaited())
                    outages.attempt(job.name(), () -> eraser(job).progress(part.erasure()))
                            .filter(Erasure.Progress::needsKeys)
                            .ifPresent(needy -> eraser(job).resume(part.erasure(), rows.in(job.name())));
        if (!joint.needsKeys()) return;
        Eraser.requireSame(number, joint.erasure().check(), acrossJobs(named), table -> ErasedRows.exists(table, jobs));
        advance(joint.erasure(), acrossJobs(named), true);
    }

    /** Takes each of the asker's pending erasures as far as it can go now. Only main has those that wait for other jobs. */
    public void advanceAll() {
        eraser(asker).advanceAll();
        for (JointErasure.WithRows awaiting : eraser(asker).pending().awaiting())
            advance(awaiting.erasure(), Eraser.keysOf(awaiting.rows()), false);
    }

    /** @param givesRows whether the controller lacks the rows */
    private void advance(JointErasure joint, List<RowKey> named, boolean givesRows) {
        var rows = ErasedRows.later(named, asker, jobs, outages);
        List<Part> parts = new ArrayList<>(joint.parts());
        parts.removeIf(part -> part.isAwaited() && jobs.directory().wasRemoved(part.job()));
        if (parts.stream().anyMatch(Part::isWatched)) watch.update(parts, this::upstreamFirst);
        // A job that was found just now may have been deployed after the erasure's end.
        if (!joint.parts().containsAll(parts)
                && !fetch(joint.number()).erasure().isOpen()) return;
        List<Kept> kept = new ArrayList<>();
        for (ListedJob job : upstreamFirst()) {
            if (named.isEmpty() || !parts.contains(Part.awaited(job.number()))) continue;
            boolean isLastLook = parts.contains(Part.folding(job.number()));
            if (isLastLook && !hasFolded(job, parts)) continue;
            // The job's own part deletes its rows again. Only a feed can have called for a further part since.
            List<String> found = isLastLook && parts.stream().noneMatch(Part::tellsOfFeed)
                    ? search(job, rows.in(job.name()), parts)
                    : beginLate(job, rows.in(job.name()), isLastLook, parts);
            for (String table : found)
                if (!Catalog.isBuiltIn(table) && !rows.tables().contains(table)) kept.add(Kept.undecided(table));
        }
        if (givesRows || !parts.equals(joint.parts()))
            record(joint.withParts(parts).withKept(kept), named);
    }

    /** Begins an awaited job's part, if it can, and returns the tables that keep a key. */
    private List<String> beginLate(ListedJob job, List<RowKey> rows, boolean isLastLook, List<Part> parts) {
        boolean wasHeard = job.partsAmong(parts).size() > 1;
        Optional<Eraser.Begun> part =
                awaitUpstreams(job, rows, parts).flatMap(upstreams -> begin(job, rows, upstreams, wasHeard, parts));
        if (part.isEmpty()) return List.of();
        if (isLastLook || !part.get().hasWaitingRecords()) parts.remove(Part.awaited(job.number()));
        else parts.add(Part.folding(job.number()));
        return part.get().erasure().keptIn();
    }

    /** Ends the wait for the job, if it serves, and returns the tables that have a key. */
    private List<String> search(ListedJob job, List<RowKey> rows, List<Part> parts) {
        Optional<List<String>> tables =
                outages.attempt(job.name(), () -> eraser(job).tablesWith(rows));
        if (tables.isPresent()) parts.remove(Part.awaited(job.number()));
        return tables.orElse(List.of());
    }

    /** False too if the job does not serve. */
    private boolean hasFolded(ListedJob job, List<Part> parts) {
        return job.partsAmong(parts).stream()
                .filter(not(Part::isAwaited))
                .allMatch(part -> outages.attempt(job.name(), () -> eraser(job).hasFolded(part.erasure()))
                        .orElse(false));
    }

    /** Adds the job's new part to those. Empty if the job does not serve. */
    private Optional<Eraser.Begun> begin(
            ListedJob job, List<RowKey> rows, Upstreams upstreams, boolean isHeard, List<Part> parts) {
        Optional<Eraser.Begun> begun =
                outages.attempt(job.name(), () -> eraser(job).erase(rows, upstreams, isHeard));
        begun.ifPresent(part -> parts.add(new Part(job.number(), part.erasure().number())));
        return begun;
    }

    /** Waits until the job's feeds have passed the erasures of its upstreams, and returns those erasures. Empty if they do not get so far. */
    private Optional<Upstreams> awaitUpstreams(ListedJob job, List<RowKey> rows, List<Part> parts) {
        if (outages.of(job.name()).isPresent()) return Optional.empty();
        List<KeyHolder.UpstreamErasure> upstreams = new ArrayList<>();
        for (ListedJob upstream : upstreamFirst()) {
            if (!job.names().follows(upstream.names())) continue;
            for (Part part : upstream.partsAmong(parts)) {
                if (part.isAwaited()) return Optional.empty();
                upstreams.add(new KeyHolder.UpstreamErasure(upstream.number(), upstream.name(), part.erasure()));
            }
        }
        return outages.attempt(job.name(), () -> eraser(job))
                .flatMap(eraser -> stalledFeeds.attempt(job.name(), () -> eraser.awaitFeeds(upstreams, rows)));
    }

    /** A job that has been removed has no part any more, since its files go whole. */
    private List<ListedJob> upstreamFirst() {
        List<ListedJob> all = new ArrayList<>(List.of(main()));
        for (NamedJob job : jobs.directory().jobs())
            if (!job.isStarting()) all.add(new ListedJob(new JobId(job.number(), job.name()), job.names()));
        // Maps of different ages can show a cycle, whose jobs the sorting leaves out.
        return Stream.concat(JobDirectory.upstreamFirst(all, ListedJob::names).stream(), all.stream())
                .distinct()
                .toList();
    }

    private ListedJob main() {
        return new ListedJob(jobs.main().jobId(), jobs.main().map().catalog().names());
    }

    /** A dead letter's key means nothing in another job, and no feed brings the letter back. */
    private static List<RowKey> acrossJobs(List<RowKey> named) {
        return named.stream()
                .filter(row -> !row.table().equals(Catalog.DEAD_LETTERS))
                .distinct()
                .toList();
    }

    private static TidetableException stopped(String job, TidetableException cause, Set<JobId> begun) {
        if (begun.isEmpty()) return cause;
        return new OutcomeUnknownException(
                "the erasure goes on in the jobs %s, but not in job '%s', so run it again: %s"
                        .formatted(begun.stream().map(JobId::name).toList(), job, cause.getMessage()),
                null);
    }

    private void record(JointErasure joint, List<RowKey> named) {
        var rows = Eraser.toKeep(joint.isOpen() ? named : List.of());
        eraser(jobs.main()).ask(Reply.Done.class, id -> new AdminRequest.RecordJointErasure(id, joint, rows));
    }

    /** Empty for an erasure of one job that has needed no record. */
    private Optional<Reply.ErasureParts> find(long number) {
        if (number >= JointErasure.FIRST_NUMBER) return Optional.of(fetch(number));
        try {
            return asker.jobId().isMain() ? Optional.of(fetch(number)) : Optional.empty();
        } catch (RefusedException e) {
            if (e.reason() != Refusal.INVALID) throw e;
            return Optional.empty();
        }
    }

    private Reply.ErasureParts fetch(long number) {
        Reply.ErasureParts joint =
                eraser(jobs.main()).ask(Reply.ErasureParts.class, id -> new Request.GetJointErasure(id, number, true));
        Futures.await(jobs.main().refresh());
        return joint;
    }

    private Erasure joined(long number, Map<JobId, Erasure> begun, List<Part> parts) {
        List<String> keptIn = new ArrayList<>();
        List<String> keptLetters = new ArrayList<>();
        List<String> waitsFor = new ArrayList<>();
        begun.forEach((job, erasure) -> {
            for (String table : erasure.keptIn())
                keptIn.addAll(table.equals(Catalog.DEAD_LETTERS) ? inJob(job, List.of(table)) : List.of(table));
            keptLetters.addAll(inJob(job, erasure.keptLetters()));
            waitsFor.addAll(inJob(job, erasure.waitsFor()));
        });
        for (ListedJob job : upstreamFirst())
            if (parts.contains(Part.awaited(job.number()))) waitsFor.addAll(inJob(job.id(), List.of(AWAITED)));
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

    private Eraser eraser(ListedJob job) {
        return eraser(asker.job(job.name()));
    }

    private Eraser eraser(Tidetable job) {
        return new Eraser(job, dispatchers);
    }
}
