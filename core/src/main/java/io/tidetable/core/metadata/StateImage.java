package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.core.upgrade.Arrears;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.NodeCodec;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.upgrade.ReleasedCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The stored and sent form of a {@link ClusterState}. */
record StateImage(
        int format,
        long version,
        long cluster,
        int intervalMillis,
        long routingVersion,
        long nextEpoch,
        long acceptedEpoch,
        Peer controller,
        long takeovers,
        List<CommittedEpoch> recent,
        List<Member> members,
        List<Peer> absent,
        List<Long> removed,
        List<String> retired,
        List<JobVersion> jobs,
        List<Placement> placements,
        List<Checkpoints> checkpoints,
        List<Long> heads,
        List<StreamPosition> streams,
        List<String> decommissioned,
        List<String> fenced,
        List<String> fencedWithHistory,
        List<TemporaryReplica> temporaryReplicas,
        List<Purges.Image> purges,
        List<Moves.Move> moves,
        List<Arrears.Image> arrears,
        List<StoredBatch> stored,
        List<OutputClock.Stop> stops,
        @Since(Format.V6) List<OutputClock.Hold> outputHolds,
        List<UncountedEpochs.Gap> uncounted,
        @Since(Format.V6) NamedJobs namedJobs,
        @Since(Format.V6) PreviousJob previousJob,
        @Since(Format.V6) List<Peer> awaited,
        @Since(Format.V7) List<byte[]> stagedJar,
        @Since(Format.V8) int activeFormat,
        @Since(Format.V8) List<Peer> restarting) {
    /** The last of the formats in which the image counted its own growth. It now grows as any stored record does. */
    static final int FORMAT = 8;

    static final int FORMAT_WITH_MOVES = 4;

    /** By format, from 1 on: how many lists at the end it lacks. An empty list is one zero. */
    private static final int[] LISTS_LACKING = {10, 8, 5, 4, 3, 2, 1, 0};

    private static final NodeCodec<StateImage> CODEC = NodeCodec.of(StateImage.class);

    static StateImage of(ClusterState state, List<StreamPosition> streams) {
        return new StateImage(
                FORMAT,
                state.version,
                state.cluster,
                state.intervalMillis,
                state.routingVersion,
                state.nextEpoch,
                state.acceptedEpoch,
                state.controller,
                state.takeovers,
                state.recent,
                List.copyOf(state.nodes.members.values()),
                List.copyOf(state.nodes.absent.values()),
                List.copyOf(state.nodes.removed),
                List.copyOf(state.nodes.retired),
                state.jobs,
                List.of(state.partitions.placements),
                List.of(state.partitions.checkpoints),
                state.partitions.headList(),
                streams,
                List.copyOf(state.nodes.decommissioned),
                List.copyOf(state.nodes.fenced),
                List.copyOf(state.nodes.fencedWithHistory),
                state.partitions.temporaryReplicas.all(),
                state.purges.image(),
                state.partitions.moves.all(),
                state.arrears.image(),
                state.arrears.batch().stream().toList(),
                state.stops,
                state.outputHolds,
                state.uncounted.gaps(),
                state.namedJobs,
                state.previousJob,
                List.copyOf(state.nodes.awaited),
                state.stagedJar,
                state.format.number(),
                List.copyOf(state.nodes.restarting));
    }

    void restore(ClusterState state) {
        state.format = Format.of(Math.max(activeFormat, Format.FIRST_ROLLING.number()), StateImage.class);
        state.version = version;
        state.cluster = cluster;
        state.intervalMillis = intervalMillis;
        state.routingVersion = routingVersion;
        state.nextEpoch = nextEpoch;
        state.acceptedEpoch = acceptedEpoch;
        state.controller = controller;
        state.takeovers = takeovers;
        state.recent = new ArrayList<>(recent);
        state.jobs = new ArrayList<>(jobs);
        state.jobs.replaceAll(
                job -> new JobVersion(job.spec(), ReleasedCatalog.converted(job.catalog()), job.firstEpoch()));
        state.namedJobs = namedJobs;
        state.stagedJar = new ArrayList<>(stagedJar);
        state.previousJob = previousJob;
        state.stops = stops;
        state.outputHolds = outputHolds;
        state.uncounted = new UncountedEpochs(uncounted);
        state.streams.restore(streams);
        state.nodes.restore(this);
        state.purges.restore(purges);
        state.arrears.restore(arrears, stored);
        state.partitions = new Partitions(this);
    }

    byte[] encode() {
        return CODEC.encode(Format.of(activeFormat, StateImage.class), this);
    }

    static StateImage decode(byte[] bytes) {
        if (StoredCodec.headBytes(bytes) > 0) return CODEC.decode(bytes);
        int format = ByteBuffer.wrap(bytes).getInt();
        if (format < 1 || format > FORMAT)
            throw new MalformedException(
                    "the control state has format " + format + ", and this version reads up to " + FORMAT);
        return CODEC.decode(format == FORMAT ? bytes : Arrays.copyOf(bytes, bytes.length + LISTS_LACKING[format - 1]));
    }
}
