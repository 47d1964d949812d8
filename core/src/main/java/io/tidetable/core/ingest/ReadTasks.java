package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.shuffle.SentBlocks;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.wire.catalog.KafkaFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs attempts on the workers, and has their blocks sent. */
final class ReadTasks {
    private final Context context;
    private final ClusterState state;
    private final Programs programs;
    private final BlockSender blocks;
    private final Runnable ended;
    private final List<Attempt> started = new ArrayList<>();
    private final Set<Attempt> running = new LinkedHashSet<>();
    /** By whether it is for resent letters. A full cluster takes only those, while other input holds on to its room. */
    private final Map<Boolean, RoutingBudget> rooms = new HashMap<>();

    private ToExecutor.InputQuota quota;

    /** The running job's, by source. */
    private final Map<Integer, Long> kafkaFormats = new HashMap<>();

    private int formatsVersion;
    private long nextNumber;
    private int jobVersion;

    /** The size of the attempts' {@link SentBlocks}. */
    private long keptBytes;

    /** @param ended called after each task */
    ReadTasks(Context context, Programs programs, Runnable ended) {
        this.context = context;
        this.programs = programs;
        this.ended = ended;
        state = context.state();
        blocks = new BlockSender(context);
        quota = new ToExecutor.InputQuota(context.tuning().shuffleBytes(), List.of());
    }

    /** Starts the stream's attempts that can grow no more, or every one if {@code all}, as far as there is room for their blocks. */
    void start(Backlog stream, boolean all) {
        stream.follow(quota);
        if (!state.layout().routable() || !programs.ready() || !stream.hasUnrouted()) return;
        RoutingTurn turn = stream.turn;
        turn.seen(nextNumber);
        if (!stream.nextIsLarge() && !stream.canSeal(all || turn.overdue)) return;
        stream.abandon(this::isOfOtherFormat, "these records were packed for another version of the job");
        if (!stream.hasUnrouted()) return;
        RoutingBudget room = roomOf(stream.id());
        if (stream.nextIsLarge()) {
            // Such a batch may wait through many epochs. So it takes none of the room, and there is one at a time.
            if (started.stream().noneMatch(attempt -> attempt.large && !attempt.over))
                start(stream, Objects.requireNonNull(stream.seal(true)), Program.Budget.UNLIMITED, _ -> {});
            return;
        }
        turn.overdue |= all;
        boolean heavy = turn.isHeavy(state.committed());
        RoutingBudget.Share share = room.shareOf(stream.attempts(), heavy);
        // A heavy stream's task is likely to be cut short, which would void those that ran beside it.
        while (share.takesTask() && !(heavy && stream.isRouting())) {
            Attempt attempt = stream.seal(turn.overdue);
            if (attempt == null) {
                turn.overdue = false;
                return;
            }
            RoutingBudget.Claim claim = share.claim(attempt);
            start(stream, attempt, claim, routed -> settle(stream, attempt, claim, routed));
        }
        turn.overdue &= stream.hasUnrouted();
    }

    private RoutingBudget roomOf(StreamId stream) {
        return rooms.computeIfAbsent(
                stream.freesMemory(state.job().catalog()),
                _ -> new RoutingBudget(
                        state.layout().routing().nodes(),
                        quota.bytes(),
                        context.tuning().shuffleBytes() / 2));
    }

    /**
     * A Kafka reader is replaced as soon as its node knows the job, and the next one reads the records again. Any other
     * sender sends the batch again, and {@link IngestService} then refuses it.
     */
    private boolean isOfOtherFormat(Submission batch) {
        if (batch.misread || batch.request().isOutdatedBy(state.job().catalog())) return true;
        long packedAs = batch.request().options().kafkaFormat();
        if (packedAs == 0 || batch.request().count() == 0) return false;
        JobVersion job = state.job();
        if (formatsVersion != job.number()) kafkaFormats.clear();
        formatsVersion = job.number();
        long wanted = kafkaFormats.computeIfAbsent(
                batch.request().source(),
                source -> KafkaFormat.of(job.catalog(), source, job.spec().parameters()));
        return packedAs != wanted;
    }

    /** @param review may shorten or void the attempt before its blocks are sent */
    private void start(Backlog stream, Attempt attempt, Program.Budget limit, Consumer<Attempt.Routed> review) {
        attempt.number = nextNumber++;
        started.add(attempt);
        Layout layout = state.layout();
        Program program = programs.current();
        long presentMillis = presentMillis();
        run(stream, attempt, () -> attempt.route(program, layout.routing(), limit, presentMillis), routed -> {
            review.accept(routed);
            if (attempt.over) return;
            keep(attempt, blocks.send(attempt, layout, routed.blocks()));
            attempt.sent = attempt.span(routed);
            attempt.times = routed.times();
            stream.turn.servedAt = nextNumber;
        });
    }

    private <T> void run(Backlog stream, Attempt attempt, Supplier<T> work, Consumer<T> then) {
        running.add(attempt);
        context.workers().run(attempt.bulk ? Workers.Urgency.BACKGROUND : Workers.Urgency.INPUT, work, result -> {
            running.remove(attempt);
            then.accept(result);
            start(stream, false);
            ended.run();
        });
    }

    /** A large batch's block is not divided by partitions. */
    private void keep(Attempt attempt, SentBlocks sent) {
        if (attempt.large || !ToExecutor.ToKeeper.outlastsRouting(state) || !blocks.areWorthKeeping(sent.bytes()))
            return;
        if (keptBytes + sent.bytes() > context.tuning().keptBlockBytes()) return;
        attempt.blocks = sent;
        keptBytes += sent.bytes();
    }

    private void settle(Backlog stream, Attempt attempt, RoutingBudget.Claim claim, Attempt.Routed routed) {
        if (!attempt.over && (claim.gaveUp || routed.events() < attempt.events)) {
            claim.tooLarge().ifPresent(attempt::foundTooLarge);
            stream.cutShort(attempt, claim.gaveUp ? 0 : routed.events());
            stream.turn.overdue = true;
            if (claim.gaveUp || routed.events() > 0) stream.turn.filledRoom(state.committed());
            forgetEnded();
        }
        if (attempt.over) {
            claim.release();
        } else {
            claim.settle(routed.blocks());
            attempt.claim = claim;
        }
    }

    /** Call before a report, with the clocks of its tick. */
    void checkTimes(Collection<Backlog> streams, List<WatermarkPosition> clocks) {
        if (started.stream().allMatch(attempt -> attempt.times.isEmpty())) return;
        var check = new TimeCheck(state, clocks, presentMillis());
        List<Long> voided = streams.stream()
                .flatMap(stream -> check.judge(stream).stream())
                .filter(attempt -> attempt.sent != null)
                .map(attempt -> attempt.number)
                .toList();
        if (voided.isEmpty()) return;
        forgetEnded();
        blocks.withdraw(voided);
    }

    /** Batch time lags after a stop of all machines, and a calendar may be behind too. */
    private long presentMillis() {
        return Math.max(state.committedMillis(), context.host().wallMillis());
    }

    private void forgetEnded() {
        started.removeIf(attempt -> {
            if (attempt.over && attempt.claim != null) attempt.claim.release();
            if (attempt.over && attempt.blocks != null) keptBytes -= attempt.blocks.bytes();
            return attempt.over;
        });
    }

    /**
     * R2: call in each new routing version, after the streams have followed the state and before {@link #reconcile}. The owners get
     * what they lack of the attempts that survive, and the rest of the input is routed again.
     */
    void rewind(List<Backlog> streams) {
        rooms.clear();
        boolean maySurvive =
                jobVersion == state.job().number() && state.layout().routable();
        Map<Peer, List<Long>> kept = new HashMap<>();
        for (Backlog stream : streams) {
            for (Attempt attempt : stream.rewind(made -> maySurvive && made.blocks != null && made.sent != null)) {
                SentBlocks sent = Objects.requireNonNull(attempt.blocks);
                for (Peer keeper : sent.keepersIn(state.layout()))
                    kept.computeIfAbsent(keeper, _ -> new ArrayList<>()).add(attempt.number);
                reroute(stream, attempt, sent);
            }
        }
        blocks.keepOnly(kept);
    }

    /** A worker divides the blocks, since the new terms' updates wait for this thread. The attempt counts as unsent meanwhile. */
    private void reroute(Backlog stream, Attempt attempt, SentBlocks sent) {
        Span span = attempt.sent;
        attempt.sent = null;
        attempt.claim = null;
        Layout layout = state.layout();
        Engine engine = context.ports().engine();
        run(stream, attempt, () -> sent.reroute(layout, engine::split), parts -> {
            if (attempt.over) return;
            long[] heldBytes =
                    parts.stream().mapToLong(SentBlocks.Part::heldBytes).toArray();
            attempt.claim = roomOf(stream.id()).claimAll(attempt, heldBytes).orElse(null);
            if (attempt.claim == null) {
                routeAgain(stream, attempt);
                return;
            }
            blocks.sendLacked(attempt, layout.owners(), parts);
            attempt.sent = span;
        });
    }

    private void routeAgain(Backlog stream, Attempt first) {
        blocks.withdraw(
                stream.voidFrom(first).stream().map(attempt -> attempt.number).toList());
        stream.turn.overdue = true;
        forgetEnded();
    }

    /** Call when all attempts have been voided. */
    void startOver() {
        rooms.clear();
    }

    /** Takes the controller's quota, and returns whether that is less than what the attempts were routed under. */
    boolean follow(ToExecutor.InputQuota next) {
        boolean less = next.bytes() < quota.bytes();
        quota = next;
        rooms.values().forEach(room -> room.setQuota(next.bytes()));
        return less;
    }

    /** Sends the small blocks that have waited for one another. Call before offering any attempt. */
    void flush(ToExecutor.Offer offer) {
        blocks.flush(offer);
    }

    /** Call after the streams have followed the state. */
    void reconcile() {
        forgetEnded();
        if (jobVersion == state.job().number()) return;
        jobVersion = state.job().number();
        List<Attempt> old = List.copyOf(running);
        if (!old.isEmpty()) programs.restartUnless(() -> old.stream().noneMatch(running::contains));
    }

    /** The attempts that have started and are not over, oldest first. */
    List<Attempt> started() {
        return started;
    }

    long nextNumber() {
        return nextNumber;
    }

    /** Whether live input is being routed by an attempt with a lower number. */
    boolean liveRunningBefore(long number) {
        return running.stream().anyMatch(attempt -> attempt.number < number && !attempt.over && !attempt.bulk);
    }
}
