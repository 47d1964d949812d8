package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R11: the producers that send through this node, and what they say of the events that it cannot see yet. After each
 * report it asks each of them when it was given the first event that the epoch will lack.
 *
 * <p>P6: a producer that was on time and falls silent is excused, so its events count only once it is heard again. Any other
 * that does not answer may hold any amount, so nothing is known until it answers, hangs up or is given up for dead.
 */
final class ProgressReports {
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PROGRESS_REPORT_HOLD_MILLIS);
    private static final long DEAD_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PRODUCER_SILENCE_MILLIS);

    /** A producer that has had no commit for this long fails its events, unless it was given another timeout. */
    private static final long GIVES_UP_NANOS = TimeUnit.SECONDS.toNanos(120);

    private static final int MAX_PRODUCERS = 100_000;

    /** A producer may have one share in the open epoch, one ready for the next, and one on its way. */
    static final int SHARES_UNDER_WAY = 3;

    /** A producer is silent once it has owed an answer, and sent no batch, for this part of an interval. */
    private static final int SILENCE_DIVISOR = 2;

    /** However short the interval, an answer that TCP has to send twice is no silence. */
    private static final long LEAST_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final class Producer {
        final StreamId stream;
        final boolean bulk;

        Caller caller;

        /** The request whose reply will be the next question. Null while the producer owes an answer. */
        Request.@Nullable ProgressReport held;

        long askedNanos;
        long askedRound;
        /** This node's pauses up to the question. An answer lies unread during a later one, which is not the producer's silence. */
        long pausedNanos;

        /** Whether its last answer told of old events. If it hangs up then, it may be on its way to another node with them. */
        boolean behind;
        /** Whether this node has stopped taking input since then. Its silence then means that it has gone elsewhere. */
        boolean turnedAway;

        /** Whether this node has stalled since the question. The producer may have given this node up. */
        boolean metStall;

        /** Whether an epoch has counted as fresh without its answer to the question. */
        boolean excused;

        /** Set once it sends through another node, which speaks only for the events from this offset on. */
        OptionalLong leftAt = OptionalLong.empty();

        Producer(StreamId stream, boolean bulk, Caller caller) {
            this.bulk = bulk;
            this.stream = stream;
            this.caller = caller;
        }
    }

    private final Context context;
    private final ToLongFunction<StreamId> covered;
    private final Backlog.Share share;
    private final Map<StreamId, LastBatch> lastBatches;
    private final Map<Long, Producer> producers = new LinkedHashMap<>();

    /** Those that have yet to answer in this round. */
    private final Map<Long, Producer> awaited = new LinkedHashMap<>();

    /** Those that were given up while still connected. They no longer make reads stale, but may yet bring old events. */
    private final Map<Long, Producer> stopped = new LinkedHashMap<>();

    private long round;
    private long earliestNanos = Long.MAX_VALUE;

    /** @param covered the offset that a stream will have reached when the epoch under way has committed */
    ProgressReports(
            Context context,
            ToLongFunction<StreamId> covered,
            Backlog.Share share,
            Map<StreamId, LastBatch> lastBatches) {
        this.lastBatches = lastBatches;
        this.share = share;
        this.context = context;
        this.covered = covered;
    }

    void beginRound() {
        round++;
        earliestNanos = Long.MAX_VALUE;
        dropDeparted();
        awaited.putAll(producers);
        awaited.values().removeIf(producer -> producer.bulk);
        producers.values().forEach(this::ask);
    }

    boolean knows(long producer) {
        return producers.containsKey(producer);
    }

    void heard(Request.ProgressReport mark, Caller caller) {
        stopped.remove(mark.producer());
        Producer producer = producers.get(mark.producer());
        if (producer == null && producers.size() >= MAX_PRODUCERS) {
            caller.reply(new Reply.Refused(mark.id(), Refusal.BUSY, "this node has " + MAX_PRODUCERS + " producers"));
            return;
        }
        boolean answers = producer != null && producer.askedRound == round;
        if (producer != null)
            producer.behind = !producer.bulk
                    && mark.nanos() < producer.askedNanos - context.state().intervalNanos();
        if (producer == null) producer = new Producer(new StreamId(mark.source(), mark.stream()), mark.bulk(), caller);
        else ask(producer); // A second request under one id must not leave the first unanswered.
        producers.put(mark.producer(), producer);
        producer.held = mark;
        producer.turnedAway = false;
        producer.excused = false;
        producer.caller = caller;
        if (!answers) ask(producer);
        else if (awaited.remove(mark.producer()) != null) earliestNanos = Math.min(earliestNanos, mark.nanos());
    }

    void left(Request.Leave leave) {
        stopped.remove(leave.producer());
        Producer producer = producers.get(leave.producer());
        if (producer == null) return;
        ask(producer);
        producer.leftAt = OptionalLong.of(leave.offset());
        lastBatches.remove(producer.stream);
        if (departed(producer)) {
            producers.remove(leave.producer());
            awaited.remove(leave.producer());
        }
    }

    /** Call often. Questions go out without ticks too, so that a producer can tell a stalled cluster from a dead node. */
    void review() {
        dropDeparted();
        stopped.values().removeIf(producer -> !mayWake(producer));
        for (Producer producer : producers.values())
            if (context.now() - producer.askedNanos > HOLD_NANOS) ask(producer);
    }

    long silenceNanos() {
        return Math.max(stallNanos(), LEAST_SILENCE_NANOS);
    }

    /** A producer may give up a node that stalls for this long. */
    private long stallNanos() {
        return context.state().intervalNanos() / SILENCE_DIVISOR;
    }

    /** Stops waiting in this round for the producers that are silent of their own accord. The task runs after each. */
    void excuseSilent(Runnable then) {
        if (context.host().stalledNanos() >= stallNanos())
            producers.values().forEach(producer -> producer.metStall = true);
        long askedIn = round;
        awaited.forEach((id, producer) -> {
            if (!isExcusable(producer)) return;
            Runnable excuse = () -> {
                if (round != askedIn || !isExcusable(producer) || awaited.remove(id) == null) return;
                producer.excused = true;
                then.run();
            };
            LastBatch last = lastBatches.get(producer.stream);
            Caller ofBatches = last == null ? producer.caller : last.caller();
            producer.caller.whenRead(
                    () -> ofBatches.whenRead(() -> context.host().execute(excuse)));
        });
    }

    private boolean isExcusable(Producer producer) {
        if (producer.held != null || producer.behind || producer.turnedAway || producer.leftAt.isPresent())
            return false;
        long pausedNanos = context.host().pausedNanos() - producer.pausedNanos;
        if (producer.metStall || pausedNanos >= stallNanos()) return false;
        LastBatch last = lastBatches.get(producer.stream);
        if (last != null && last.pushedBack()) return false;
        long sinceNanos = last == null ? producer.askedNanos : Math.max(producer.askedNanos, last.nanos());
        return context.now() - sinceNanos - pausedNanos >= silenceNanos();
    }

    /** The streams of the producers whose events do not count, since they are silent. */
    List<StreamId> silent() {
        return Stream.concat(
                        producers.values().stream().filter(producer -> producer.excused), stopped.values().stream())
                .filter(producer -> !producer.bulk)
                .map(producer -> producer.stream)
                .toList();
    }

    /** Call once this node is fenced. The controller waits for its producers from then on. */
    void forgetAll() {
        producers.clear();
        awaited.clear();
        stopped.clear();
    }

    /** The stream's producer has been refused, and will look for another node. */
    void turnedAway(StreamId stream) {
        for (Producer producer : producers.values()) producer.turnedAway |= producer.stream.equals(stream);
    }

    /** Sends every producer to another node. Each counts here until it says that it has found one. */
    void turnAway(String why) {
        producers.values().forEach(producer -> turnAway(producer, why));
    }

    /** The same for the live producers of some streams, if they can be told now. */
    void shed(Set<StreamId> streams) {
        for (Producer producer : producers.values())
            if (producer.held != null && !producer.bulk && streams.contains(producer.stream))
                turnAway(producer, "this node has more than its share of the input");
    }

    private void turnAway(Producer producer, String why) {
        producer.turnedAway = true;
        if (producer.held != null) reply(producer, new Reply.Refused(producer.held.id(), Refusal.UNAVAILABLE, why));
    }

    /** The epoch will hold all that the producers were given before this moment. Empty while one has not said. */
    OptionalLong earliestNanos() {
        return awaited.isEmpty() ? OptionalLong.of(earliestNanos) : OptionalLong.empty();
    }

    /** The streams of the live producers that no other node is known to speak for. */
    Stream<StreamId> attached() {
        return producers.values().stream()
                .filter(producer -> !producer.bulk && producer.leftAt.isEmpty())
                .map(producer -> producer.stream);
    }

    Set<StreamId> streams() {
        return producers.values().stream().map(producer -> producer.stream).collect(Collectors.toSet());
    }

    /** The streams whose producers tell of old events, have owed an answer since that moment, or have a backfill open. */
    List<StreamId> behind(long oldNanos) {
        return Stream.concat(producers.values().stream(), stopped.values().stream())
                .filter(producer ->
                        producer.behind || producer.bulk || (producer.held == null && producer.askedNanos < oldNanos))
                .map(producer -> producer.stream)
                .toList();
    }

    void dropDeparted() {
        for (var all = producers.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Long, Producer> entry = all.next();
            if (!departed(entry.getValue())) continue;
            awaited.remove(entry.getKey());
            if (mayWake(entry.getValue())) stopped.put(entry.getKey(), entry.getValue());
            all.remove();
        }
    }

    private boolean mayWake(Producer producer) {
        return producer.leftAt.isEmpty()
                && !producer.turnedAway
                && producer.caller.reachable()
                && context.now() - producer.askedNanos <= GIVES_UP_NANOS;
    }

    private boolean departed(Producer producer) {
        if (producer.held == null && givenUp(producer)) return true;
        return producer.leftAt.isPresent()
                ? producer.leftAt.getAsLong() <= covered.applyAsLong(producer.stream)
                : producer.caller.gone() && !producer.behind;
    }

    /**
     * One that was behind is known to hold old events, and is likely to be swamped by them. One that was on time holds next
     * to none, and must not keep all reads stale while it sits in a debugger.
     */
    private boolean givenUp(Producer producer) {
        long silentNanos = context.now() - producer.askedNanos - (context.host().pausedNanos() - producer.pausedNanos);
        if (silentNanos <= DEAD_AFTER_NANOS) return false;
        return silentNanos > GIVES_UP_NANOS || !producer.behind || producer.turnedAway || !producer.caller.reachable();
    }

    private void ask(Producer producer) {
        if (producer.held == null) return;
        producer.askedRound = round;
        reply(
                producer,
                new Reply.WantProgressReport(
                        producer.held.id(),
                        context.now(),
                        covered.applyAsLong(producer.stream),
                        SHARES_UNDER_WAY * share.bytes(producer.bulk)));
    }

    private void reply(Producer producer, Reply reply) {
        producer.held = null;
        producer.askedNanos = context.now();
        producer.pausedNanos = context.host().pausedNanos();
        producer.metStall = context.host().stalledNanos() >= stallNanos();
        producer.caller.reply(reply);
    }
}
