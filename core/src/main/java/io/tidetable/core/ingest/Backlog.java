package io.tidetable.core.ingest;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.Predecessor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One stream's unanswered batches on this node, and the attempts made of them (R1). */
final class Backlog {
    /** How much of a stream may be routed for one epoch. */
    interface Share {
        long bytes(boolean bulk);
    }

    /** A predecessor that was sent at the same time may just miss one tick, so it is given another. */
    private static final int TICKS_FOR_PREDECESSORS = 2;

    final RoutingTurn turn = new RoutingTurn();

    private final StreamId id;
    private final List<Submission> waiting = new ArrayList<>();
    private final Deque<Attempt> attempts = new ArrayDeque<>();
    private final Deque<Attempt> unrouted = new ArrayDeque<>();
    private final int rangeBytes;
    private final Share share;
    private boolean bulk;

    /** Whether the controller wants all its batches to count as large. */
    private boolean allLarge;

    private long committed;
    private String owner;

    /** The offset that this node's attempts reach. */
    private long taken;

    /** The offset that its batches reach. */
    private long furthest;

    private long heldBytes;
    private long queuedNanos;

    /** The batches that do not simply {@linkplain #awaitsCommit await a commit}. A lease looks only at these. Null if they are not known. */
    private @Nullable List<Submission> answerable;

    Backlog(StreamPosition position, int rangeBytes, Share share) {
        this.share = share;
        this.rangeBytes = rangeBytes;
        id = position.stream();
        committed = position.next();
        owner = position.owner();
        taken = committed;
    }

    StreamId id() {
        return id;
    }

    boolean continuedBy(Request.Produce request) {
        return request.from() <= taken && taken < request.to();
    }

    void add(Submission submission) {
        waiting.add(submission);
        submission.sequence.unanswered.add(submission.from());
        if (submission.request().count() > 0) bulk = submission.request().bulk();
        heldBytes += submission.request().events().length;
        furthest = Math.max(furthest, submission.to());
        if (take(submission)) takeAll();
        if (answerable != null && !awaitsCommit(submission)) answerable.add(submission);
    }

    /** Whether the batch is new, undisputed, and in or behind an attempt. It gets no answer until the stream moves or they are voided. */
    private boolean awaitsCommit(Submission batch) {
        return committed <= batch.from()
                && batch.from() < batch.to()
                && (batch.to() <= taken
                        || (taken > committed && batch.nextOwner(owner).isPresent()))
                && !batch.differs()
                && !batch.sequence.conflictsBefore(batch.from());
    }

    void takeAll() {
        if (taken >= furthest) return;
        waiting.sort(Comparator.comparingLong(Submission::from));
        for (Submission submission : waiting) take(submission);
    }

    /** An overlap is trimmed only against what is committed and checked, so that a resend that differs is found before any of it is used. */
    private boolean take(Submission submission) {
        if (!continuedBy(submission.request()) || hasShare()) return false;
        if (submission.from() < taken
                && (taken != committed || !submission.dense() || submission.differs() || submission.isRefusedWhole()))
            return false;
        if (submission.follows() && !followsOwnEvents(submission)) return false;
        Optional<String> nextOwner = submission.nextOwner(
                attempts.isEmpty() ? owner : attempts.getLast().owner());
        if (nextOwner.isEmpty()) return false;
        submission.owner = nextOwner.get();
        boolean large =
                (allLarge || submission.tooLarge) && submission.request().count() > 0;
        // A large batch gets an epoch to itself.
        if (!attempts.isEmpty() && (large || attempts.getLast().large)) return false;
        if (unrouted.isEmpty()
                || unrouted.getLast().bytes >= rangeBytes
                || unrouted.getLast().bulk != bulk
                || !unrouted.getLast().suitsKindOf(submission)
                || !unrouted.getLast().suitsTurnOf(submission)) {
            Attempt attempt = new Attempt(id, taken, bulk, large, submission.arrivalNanos());
            unrouted.add(attempt);
            attempts.add(attempt);
        }
        unrouted.getLast().add(submission);
        taken = submission.to();
        queuedNanos = submission.queuedNanos();
        return true;
    }

    /** Whether the stream before the batch holds what its sender sent before it, or is bound to once it commits. */
    private boolean followsOwnEvents(Submission submission) {
        Sequence sequence = submission.sequence;
        if (taken > committed) return attempts.getLast().endsWithBatchOf(sequence);
        return !sequence.conflictsBefore(submission.from())
                && waiting.stream()
                        .noneMatch(earlier -> earlier.sequence == sequence
                                && earlier.from() < submission.from()
                                && earlier.differs());
    }

    /** Whether it has taken all that the next epoch may have. */
    boolean hasShare() {
        long bytes = 0;
        for (Attempt attempt : attempts) if (attempt.holdsShare) bytes += attempt.bytes;
        return bytes >= share.bytes(bulk);
    }

    /** What it has in the report that has just been made. */
    Optional<ToController.Demand> demand() {
        if (attempts.isEmpty() || nextIsLarge()) return Optional.empty();
        long all = 0;
        long offered = 0;
        boolean capped = false;
        for (Attempt attempt : attempts) {
            all += attempt.bytes;
            if (attempt.offered) offered += attempt.bytes;
            else capped |= attempt.sent != null;
        }
        return Optional.of(new ToController.Demand(offered, bulk, capped || all >= share.bytes(bulk)));
    }

    /** Whether enough has gathered to pay for a block to every owner. A tick does not wait for bulk input, so any of that is. */
    boolean worthRouting() {
        return !unrouted.isEmpty() && (bulk || unrouted.getFirst().bytes >= rangeBytes / 4);
    }

    /** The next attempt to route: one that can grow no more, or any if {@code all}. */
    @Nullable
    Attempt seal(boolean all) {
        return canSeal(all) ? unrouted.removeFirst() : null;
    }

    /** Whether {@link #seal} would give an attempt. */
    boolean canSeal(boolean all) {
        return !unrouted.isEmpty() && (all || unrouted.getFirst().bytes >= rangeBytes || hasShare());
    }

    void follow(StreamPosition position, Resends resends) {
        answerable = null;
        boolean moved = committed != position.next();
        committed = position.next();
        owner = position.owner();
        boolean lost = false;
        while (!attempts.isEmpty() && attempts.getFirst().to <= committed) {
            Attempt done = attempts.removeFirst();
            done.over = true;
            unrouted.remove(done);
            lost |= done.sent == null || !position.spans().contains(done.sent);
            if (lost) continue;
            done.won();
            resends.remember(done);
        }
        if (moved) resends.streamMoved(waiting, position);
        // What follows an attempt that lost must wait until that one's batches have been compared with the winner's.
        if (lost || attempts.isEmpty() || attempts.getFirst().from != committed) dropAttempts();
        takeAll();
    }

    /**
     * R2: call in each new routing version. It keeps its first attempts for as long as they survive, up to its share, and makes the
     * others anew. Returns those that it has kept.
     */
    List<Attempt> rewind(Predicate<Attempt> survives) {
        int kept = 0;
        long bytes = 0;
        for (Attempt attempt : attempts) {
            if (bytes >= share.bytes(bulk) || !survives.test(attempt)) break;
            attempt.offered = false;
            attempt.holdsShare = true;
            bytes += attempt.bytes;
            kept++;
        }
        dropAttemptsAfter(kept);
        List<Attempt> survivors = List.copyOf(attempts);
        takeAll();
        return survivors;
    }

    /** Whether its producer has hung up, as one does that turns to another node. */
    boolean deserted() {
        return waiting.stream().allMatch(Submission::deserted);
    }

    /** Leaves its batches to be sent elsewhere. An attempt that has been reported may still commit. */
    void abandon(String why) {
        waiting.forEach(submission ->
                submission.reply(new Reply.Unknown(submission.request().id(), why)));
        waiting.clear();
        heldBytes = 0;
        dropAttempts();
    }

    /** Its read task had room for only the batches with so many events. The attempts behind it continue nothing any more, and are made anew. */
    void cutShort(Attempt attempt, int events) {
        while (!attempts.getLast().equals(attempt)) attempts.removeLast().over = true;
        unrouted.clear();
        answerable = null;
        attempt.endAfter(events);
        taken = events > 0 ? attempt.to : attempt.from;
        if (events == 0) attempts.removeLast().over = true;
        takeAll();
    }

    /** Makes that attempt and those behind it anew. Returns those of them that a task had begun with. */
    List<Attempt> voidFrom(Attempt first) {
        List<Attempt> begun = attempts.stream()
                .dropWhile(earlier -> !earlier.equals(first))
                .filter(attempt -> !unrouted.contains(attempt))
                .toList();
        cutShort(first, 0);
        return begun;
    }

    /** Oldest first. */
    Iterable<Attempt> attempts() {
        return attempts;
    }

    /**
     * Refuses a batch of that attempt, and turns back the batches that its sender has sent behind it. Call only while no epoch
     * can take the attempt. Returns the attempts that this voids: that one and those behind it.
     */
    List<Attempt> refuse(Attempt attempt, Submission batch, Reply.Refused refusal) {
        List<Attempt> voided =
                attempts.stream().dropWhile(earlier -> !earlier.equals(attempt)).toList();
        List<Submission> gone = waiting.stream()
                .filter(other ->
                        other.equals(batch) || (other.sequence == batch.sequence && other.from() > batch.from()))
                .sorted(Comparator.comparingLong(Submission::from).reversed())
                .toList();
        waiting.removeAll(Set.copyOf(gone));
        // The refusal comes last, so that a producer knows by then that none of the others can take effect.
        for (Submission each : gone) {
            heldBytes -= each.request().events().length;
            each.reply(each.equals(batch) ? refusal : each.turnedBack());
        }
        cutShort(attempt, 0);
        return voided;
    }

    /** Whether a read task is at work on it. */
    boolean isRouting() {
        return attempts.stream().filter(attempt -> attempt.sent == null).count() > unrouted.size();
    }

    /** Whether it has input that no read task has begun with. */
    boolean hasUnrouted() {
        return !unrouted.isEmpty();
    }

    /** Whether its one attempt is a {@link LargeBatch}. */
    boolean nextIsLarge() {
        return !attempts.isEmpty() && attempts.getFirst().large;
    }

    /** Call between epochs, or before any of it has been routed. */
    void follow(ToExecutor.InputQuota quota) {
        boolean was = allLarge;
        allLarge = quota.large().contains(id);
        if (allLarge && !was) startOver();
    }

    /** Voids what has been routed, so that it is routed again. */
    void startOver() {
        dropAttempts();
        takeAll();
    }

    private void dropAttempts() {
        dropAttemptsAfter(0);
    }

    /** @param kept so many that have been sent */
    private void dropAttemptsAfter(int kept) {
        while (attempts.size() > kept) attempts.removeLast().over = true;
        unrouted.clear();
        answerable = null;
        taken = attempts.isEmpty() ? committed : attempts.getLast().to;
    }

    /** @param closedTimestampNanos whatever was committed before this moment is known here */
    void answer(StreamPosition position, long epoch, long closedTimestampNanos) {
        if (answerable != null && position.next() == committed) {
            Set<Submission> answered = answerAmong(answerable, position, epoch, closedTimestampNanos);
            if (answered.isEmpty()) return;
            // A conflict among them decides the fate of other batches.
            waiting.removeAll(answered);
        }
        waiting.removeAll(answerAmong(waiting, position, epoch, closedTimestampNanos));
        answerable =
                waiting.stream().filter(batch -> !awaitsCommit(batch)).collect(Collectors.toCollection(ArrayList::new));
    }

    /** @param batches must include all that could continue the stream, if it has no attempt */
    private Set<Submission> answerAmong(
            List<Submission> batches, StreamPosition position, long epoch, long closedTimestampNanos) {
        // A batch behind one that is held back leaves no gap.
        boolean continued = batches.stream().anyMatch(submission -> continuedBy(submission.request()));
        Set<Submission> answered = new HashSet<>();
        for (Submission submission : batches) {
            boolean upToDate = submission.arrivalNanos() < closedTimestampNanos;
            if (!answer(submission, position, epoch, upToDate, upToDate && !continued)) continue;
            heldBytes -= submission.request().events().length;
            answered.add(submission);
        }
        return answered;
    }

    /** Returns whether the batch could be answered. */
    boolean answer(Submission submission, StreamPosition position, long epoch) {
        answerable = null;
        return answer(submission, position, epoch, false, false);
    }

    private boolean answer(
            Submission submission, StreamPosition position, long epoch, boolean upToDate, boolean gapsAreFinal) {
        // An earlier release's partial epoch has moved the stream, and nobody can read its events yet.
        if (position.movedAfter(epoch)) return false;
        boolean asksPosition = submission.from() == submission.to();
        if (submission.sequence.conflictsBefore(submission.from())) submission.overlap.earlierBatchDiffered();
        if (position.closed() && !submission.request().closes()) {
            submission.reply(
                    new Reply.Unknown(submission.request().id(), "its stream was closed while the batch waited"));
        } else if (asksPosition && !upToDate) {
            return false;
        } else if (submission.to() > Math.max(submission.from(), taken)
                && submission.nextOwner(position.owner()).isEmpty()) {
            submission.reply(submission.notOwners());
        } else if (submission.differs()) {
            // A producer stops only for its oldest batch's conflict. It would send this one again, and all behind it.
            if (submission.behindUnanswered()) return false;
            submission.conflict(committed, submission.overlap.difference());
        } else if (submission.to() <= committed || submission.isRefusedWhole()) {
            submission.covered(epoch, position);
        } else if (submission.from() < committed && !submission.dense()) {
            submission.conflict(committed, "overlap what is committed and cannot be trimmed");
        } else if (submission.sequence.conflictsBefore(submission.from())) {
            submission.reply(submission.turnedBack());
        } else if (submission.from() > taken && taken == committed && gapsAreFinal) {
            submission.conflict(committed, "leave a gap");
        } else {
            return false;
        }
        return true;
    }

    /** When the oldest input arrived that could be committed, but is in no offered attempt. */
    long unofferedSinceNanos(long now) {
        dateAttempts();
        long oldest = now;
        for (Attempt attempt : attempts) {
            if (!attempt.offered) oldest = Math.min(oldest, attempt.arrivalNanos);
        }
        long reached = taken;
        for (Submission submission : waiting) {
            if (submission.from() > reached || submission.to() <= taken) continue;
            oldest = Math.min(oldest, submission.arrivalNanos());
            reached = Math.max(reached, submission.to());
        }
        return oldest;
    }

    /** P6: an attempt may be made of a resend, while an older batch with the same events still waits. */
    private void dateAttempts() {
        waiting.sort(Comparator.comparingLong(Submission::from));
        List<Attempt> open = List.copyOf(attempts);
        int first = 0;
        for (Submission submission : waiting) {
            while (first < open.size() && open.get(first).to <= submission.from()) first++;
            for (int i = first; i < open.size() && open.get(i).from < submission.to(); i++)
                open.get(i).arrivalNanos = Math.min(open.get(i).arrivalNanos, submission.arrivalNanos());
        }
    }

    boolean hasEventsFromBefore(long nanos) {
        return waiting.stream().anyMatch(batch -> batch.request().count() > 0 && batch.arrivalNanos() < nanos);
    }

    /** Gives up those batches alone. Their outcome is unknown, since another node may have had them too. */
    void abandon(Predicate<Submission> unwanted, String why) {
        drop(unwanted, id -> new Reply.Unknown(id, why));
    }

    /** @param answer by a request's id, what its sender is told */
    void drop(Predicate<Submission> unwanted, LongFunction<Reply> answer) {
        List<Submission> gone = waiting.stream().filter(unwanted).toList();
        if (gone.isEmpty()) return;
        waiting.removeIf(unwanted);
        for (Submission submission : gone) {
            heldBytes -= submission.request().events().length;
            submission.reply(answer.apply(submission.request().id()));
        }
        startOver();
    }

    /**
     * Turns back the batches whose predecessors do not come, as when those were refused. Their senders then name only what they still
     * wait for. Call at each tick, while no epoch can take an attempt.
     */
    void turnBackIfOutOfTurn(Predicate<Predecessor> isCommitted) {
        Attempt first = attempts.peekFirst();
        if (first == null || first.after().stream().allMatch(isCommitted)) return;
        if (++first.ticksOutOfTurn <= TICKS_FOR_PREDECESSORS) return;
        drop(
                batch -> batch.to() > committed && !batch.after().stream().allMatch(isCommitted),
                request -> new Reply.Refused(
                        request, Refusal.BUSY, "the events that this batch must follow have not come"));
    }

    /** Call after a deploy, before anything more is routed. */
    void judgeAgain(Catalog catalog) {
        for (Submission batch : waiting) {
            batch.findPredecessors(catalog);
            batch.misread = batch.to() > committed
                    && OutdatedBatches.misreading(batch.request(), catalog).isPresent();
        }
    }

    boolean idle() {
        return attempts.isEmpty();
    }

    /** R11: when a producer was given the oldest input from that offset on that could be committed, if there is any. Bulk input is no lag. */
    long givenNanos(long offset) {
        waiting.sort(Comparator.comparingLong(Submission::from));
        long oldest = Long.MAX_VALUE;
        long reached = Math.max(offset, taken);
        for (Submission submission : waiting) {
            if (submission.from() > reached || submission.to() <= Math.max(offset, submission.from())) continue;
            if (!submission.request().bulk()) oldest = Math.min(oldest, submission.givenNanos());
            reached = Math.max(reached, submission.to());
        }
        return oldest;
    }

    /** R11: about how old the input is that the producer still holds. A batch that cannot be taken says nothing of it. */
    long queuedNanos() {
        return queuedNanos;
    }

    long heldBytes() {
        return heldBytes;
    }

    int heldBatches() {
        return waiting.size();
    }
}
