package io.tidetable.core.metadata;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Grouping;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.upgrade.Build;
import io.tidetable.wire.upgrade.ReleasedCatalog;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** What each {@link Decision} does to a {@link ClusterState}. */
final class Transitions {
    /** A stop of up to this share of the time for which an output is kept counts against its records. */
    private static final int NEGLIGIBLE_STOP_DIVISOR = 100;

    private final ClusterState state;
    private Optional<byte[]> omittedJar = Optional.empty();

    Transitions(ClusterState state) {
        this.state = state;
    }

    void decide(Decision decision) {
        switch (decision) {
            case Decision.Found found -> found(found);
            case Decision.Takeover takeover -> {
                state.controller = takeover.controller();
                state.takeovers++;
                state.stagedJar.clear();
            }
            case Decision.Finalize(int number) ->
                state.format =
                        Format.numbered(number).orElseThrow(() -> new MalformedException(Build.outdated(number)));
            case Decision.Abort _ -> state.nextEpoch++;
            case Decision.Admit admit -> state.nodes.admit(admit.member());
            case Decision.Remove remove -> {
                state.nodes.remove(remove.peer());
                state.layout = null;
            }
            case Decision.Restart restart -> state.nodes.restart(restart.peer(), restart.expected());
            case Decision.Drain drain -> state.nodes.drain(drain.node(), drain.draining());
            case Decision.Decommission decommission ->
                state.nodes.decommission(decommission.node(), decommission.draining());
            case Decision.Fence fence -> fence(fence);
            case Decision.FenceKeepingHistory fenceKeepingHistory ->
                state.nodes.fenceKeepingHistory(fenceKeepingHistory.node(), fenceKeepingHistory.silent());
            case Decision.Await await -> state.nodes.await(await.peer(), await.awaited());
            case Decision.Retire retire -> state.nodes.retired.add(retire.node());
            case Decision.Assign assign -> assign(assign.partition(), peers(assign.replicaSet()));
            case Decision.AssignAll group -> {
                List<Peer> replicaSet = peers(group.replicaSet());
                Grouping.forEach(group, partition -> assign(partition, replicaSet));
            }
            case Decision.PrepareTransfer named -> state.partitions.nameTransferTarget(named);
            case Decision.Activate activate -> activate(activate);
            case Decision.ActivateAll group ->
                Grouping.forEach(
                        group, (partition, term) -> activate(new Decision.Activate(partition, term, group.inSync())));
            case Decision.Checkpoint checkpoint -> state.partitions.checkpoint(checkpoint);
            case Decision.Copied copied -> state.partitions.copied(copied);
            case Decision.Defer defer -> state.arrears.defer(state.nextEpoch, state.recent.getLast(), defer);
            case Decision.Stored stored -> state.arrears.stored(stored.batch());
            case Decision.HoldOutputs hold -> state.outputHolds = hold.holds();
            case Decision.Resume resume -> resume(resume.timeMillis());
            case Decision.Discount discount ->
                state.uncounted = state.uncounted.with(state.committed(), discount.through());
            case Decision.Commit commit -> commit(commit);
            case Decision.StageJar(int offset, byte[] part) -> {
                if (offset == 0) state.stagedJar.clear();
                state.stagedJar.add(part);
            }
            case Decision.UseJar use -> omittedJar = Optional.of(takeJar(use.origin()));
            case Decision.Deploy deploy -> deploy(deploy.withJob(whole(deploy.job())));
            case Decision.AddJob add ->
                state.namedJobs = state.namedJobs.with(
                        new Decision.AddJob(add.job(), add.seeds(), whole(add.first()), add.absent()));
            case Decision.ChangeJob(JobChange change) -> state.namedJobs = state.namedJobs.with(change);
            case Decision.RecordJointErasure(JointErasure erasure) -> state.namedJobs = state.namedJobs.with(erasure);
            case Decision.EndFeeds end ->
                state.namedJobs =
                        state.namedJobs.with(end, state.job().catalog().names(), state.version);
            case Decision.AcceptReplay _ -> state.acceptedEpoch = state.nextEpoch++;
            case Decision.Purge _ -> state.purges.want(state.wholeEpoch());
            case Decision.RecordErasure(ErasureState erasure) -> state.purges.record(erasure, state.wholeEpoch());
            case Decision.Purged done -> state.purges.nodePurged(done, state.nodes);
        }
    }

    private byte[] takeJar(Decision.UseJar.Origin origin) {
        var staged = new ByteArrayOutputStream();
        state.stagedJar.forEach(staged::writeBytes);
        state.stagedJar.clear();
        return switch (origin) {
            case STAGED -> staged.toByteArray();
            case RUNNING -> state.job().spec().jar();
            case PREVIOUS -> state.previousJob().orElseThrow().jar();
        };
    }

    private JobSpec whole(JobSpec job) {
        return omittedJar.map(jar -> new JobSpec(jar, job.parameters())).orElse(job);
    }

    private void fence(Decision.Fence fence) {
        state.nodes.fence(fence.node(), fence.fenced());
        Member replaced = fence.fenced() ? state.member(fence.node()) : null;
        if (replaced != null) state.partitions.temporaryReplicas.giveUp(replaced.peer());
    }

    private void found(Decision.Found found) {
        state.cluster = found.cluster();
        state.intervalMillis = found.intervalMillis();
        state.partitions = new Partitions(found.partitions());
        state.layout = null;
    }

    private void deploy(Decision.Deploy deploy) {
        boolean restoring = deploy.job().restoring().isPresent();
        // A restore sets batch time anew.
        if (restoring) state.stops = List.of();
        // No row has expired in the empty cluster of a restore.
        long timeMillis = restoring ? 0 : state.recent.getLast().timeMillis();
        Catalog catalog = TimerDates.dated(ReleasedCatalog.converted(deploy.catalog()), timeMillis);
        Optional<Restoring> before =
                state.jobs.isEmpty() ? Optional.empty() : state.job().spec().restoring();
        if (before.isPresent() && !restoring) {
            boolean paused = deploy.paused()
                    || deploy.job().parameters().contains(new JobSpec.Parameter(JobSpec.TIMERS_PAUSED, "true"));
            catalog = TimerDates.restored(
                    catalog,
                    paused
                            ? TimerDates.Gap.NONE
                            : new TimerDates.Gap(before.get().batchMillis(), timeMillis));
        }
        if (!state.jobs.isEmpty())
            state.previousJob = state.previousJob.afterSwitch(state.job().spec(), deploy.job(), deploy.switchesBack());
        if (!state.jobs.isEmpty()) markUnfilled(catalog);
        if (state.jobs.size() > 1 && leftNoTrace(state.job())) state.jobs.removeLast();
        state.jobs.add(new JobVersion(deploy.job(), catalog, state.nextEpoch));
    }

    /** P6: the new catalog is served at once, with epochs that have taken no step of its new walks. */
    private void markUnfilled(Catalog next) {
        List<Integer> unfilled = next.derivations()
                .walksSince(state.job().catalog().derivations())
                .flatMap(fill -> fill.reaches().stream())
                .map(next::tableIndex)
                .toList();
        state.recent.replaceAll(epoch -> epoch.withUnfinished(unfilled));
    }

    /** No replay needs a version under which only empty epochs have committed, and loading it may be what crashes the nodes. */
    private boolean leftNoTrace(JobVersion job) {
        return job.firstEpoch() <= state.committed()
                && !job.catalog().rowsMayExpire()
                && IntStream.range(0, state.partitions())
                        .allMatch(partition -> state.head(partition) < job.firstEpoch());
    }

    private void resume(long timeMillis) {
        long length = timeMillis - state.recent.getLast().timeMillis();
        List<Catalog.Table> tables = state.job().catalog().tables();
        for (int table = 0; table < tables.size(); table++) {
            long kept = tables.get(table).expiryMillis();
            if (!Outputs.isLog(tables.get(table).name()) || length <= kept / NEGLIGIBLE_STOP_DIVISOR) continue;
            // Records from before a deploy that shortened the time have until the floor.
            long untilFloor =
                    OutputFloors.of(state.job().catalog(), tables.get(table).name())
                            - state.outputClock().withoutStops(table, timeMillis - length);
            state.stops = state.outputClock()
                    .with(new OutputClock.Stop(table, timeMillis, length, Math.max(kept, untilFloor)));
        }
    }

    private List<Peer> peers(List<String> names) {
        return names.stream()
                .map(name -> Objects.requireNonNull(state.member(name)).peer())
                .toList();
    }

    private void assign(int partition, List<Peer> replicaSet) {
        state.partitions.assign(partition, replicaSet, state.nodes);
        state.layout = null;
    }

    private void activate(Decision.Activate segment) {
        if (state.partitions.activate(segment)) state.layout = null;
    }

    private void commit(Decision.Commit commit) {
        long epoch = commit.epoch().epoch();
        if (epoch != state.nextEpoch)
            throw new IllegalStateException("epoch " + epoch + " commits in place of " + state.nextEpoch);
        state.nextEpoch++;
        // No lineage names a version that was replaced before an epoch committed under it. It may be one that nodes
        // cannot load, and must not stand between them and a replay of the epochs around it.
        state.jobs.removeIf(job -> job.firstEpoch() > state.committed()
                && job.number() < state.job().number());
        state.arrears.committed(epoch);
        state.recent.add(commit.epoch());
        if (state.recent.size() > Tuning.MAX_RECENT_EPOCHS) state.recent.removeFirst();
        state.partitions.commit(epoch, BitSet.valueOf(commit.touched()));
        state.streams.commit(epoch, commit.input());
    }
}
