package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.RecentPeak;
import io.tidetable.core.message.Sender;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Request;
import io.tidetable.wire.view.Problem;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * R11: works out how old the input is that a report's ranges lack. If that waits for producers' answers, it follows in a
 * message of its own, because the epoch must not wait.
 */
final class InputLag {
    /** After a stall, the client loops get this part of an interval to read what lay in their sockets. */
    static final int CATCH_UP_DIVISOR = 10;

    /** P6: input that is this many intervals old should have been committed. */
    private static final int OLD_INTERVALS = 2;

    private static final int NAMED_STREAMS = 4;

    private final Context context;
    private final Map<StreamId, Backlog> streams;
    private final ProgressReports progressReports;
    private final SenderList senders;
    private final Backlog.Share share;
    private final Map<StreamId, LastBatch> lastBatches = new LinkedHashMap<>();
    private final Map<StreamId, Long> offered = new HashMap<>();

    /**
     * How far behind the producers without progress reports were, whose batches this node no longer holds. One that is pushed
     * back on sends more only after an answer, and a tick in between must not take it to have caught up.
     */
    private final RecentPeak pastLag = new RecentPeak();

    /** The streams that have had a batch refused since the last report, for running ahead of the watermark. */
    private final Set<StreamId> pushedBack = new LinkedHashSet<>();

    private Set<StreamId> watermarked = Set.of();
    private long tick;
    private long tickNanos;
    private long readByNanos;
    private boolean owed;
    private long routingVersion = -1;
    private long reroutedNanos;

    InputLag(Context context, Lease lease, Map<StreamId, Backlog> streams, Backlog.Share share) {
        this.context = context;
        this.streams = streams;
        this.share = share;
        progressReports = new ProgressReports(context, this::covered, share, lastBatches);
        senders = new SenderList(context, lease, this::senders);
    }

    /**
     * @param tickNanos by when the tick had been sent
     * @return the lag for the report
     */
    long report(long tick, long tickNanos, List<ToController.Range> ranges) {
        this.tick = tick;
        this.tickNanos = tickNanos;
        owed = true;
        offered.clear();
        ranges.forEach(range -> offered.merge(range.stream(), range.span().to(), Math::max));
        progressReports.beginRound();
        watermarked = progressReports.streams();
        long waitNanos = context.host().stalledNanos() > 0 ? context.state().intervalNanos() / CATCH_UP_DIVISOR : 0;
        readByNanos = context.now() + waitNanos;
        if (waitNanos > 0) context.host().after(waitNanos, this::tellIfKnown);
        if (progressReports.earliestNanos().isEmpty()) {
            excuseSilent();
            context.host().after(progressReports.silenceNanos(), this::excuseSilent);
        }
        return takeIfKnown();
    }

    private void excuseSilent() {
        progressReports.excuseSilent(this::tellIfKnown);
    }

    /** The streams that must hold their source's watermark: this node knows of old input of theirs, here or on its way. */
    List<StreamId> takeBehind() {
        Catalog catalog = context.state().job().catalog();
        if (!catalog.hasTimers()) return List.of();
        long oldNanos = oldNanos();
        Set<StreamId> behind = new LinkedHashSet<>(progressReports.behind(oldNanos));
        behind.addAll(pushedBack);
        pushedBack.clear();
        streams.forEach((id, stream) -> {
            if (stream.hasEventsFromBefore(oldNanos)) behind.add(id);
        });
        for (Sources.Behind outside : context.ports().sources().behind())
            behind.add(new StreamId(outside.source(), outside.stream()));
        Map<Integer, Boolean> timed = new HashMap<>();
        behind.removeIf(id -> !timed.computeIfAbsent(id.source(), catalog::hasEventTime));
        return List.copyOf(behind);
    }

    void heard(Request.ProgressReport mark, Caller caller) {
        if (!mark.bulk() && !progressReports.knows(mark.producer()))
            senders.arrived(new Sender(new StreamId(mark.source(), mark.stream()), true));
        progressReports.heard(mark, caller);
        tellIfKnown();
    }

    void left(Request.Leave leave) {
        progressReports.left(leave);
        tellIfKnown();
    }

    void review() {
        progressReports.review();
        excuseSilent();
        long oldNanos = oldNanos();
        lastBatches
                .entrySet()
                .removeIf(last -> last.getValue().nanos() < oldNanos
                        && !streams.containsKey(last.getKey())
                        && !watermarked.contains(last.getKey()));
        tellIfKnown();
    }

    private long oldNanos() {
        return context.now() - OLD_INTERVALS * context.state().intervalNanos();
    }

    /** Call after each decision. */
    void follow() {
        if (routingVersion != context.state().routingVersion()) {
            routingVersion = context.state().routingVersion();
            reroutedNanos = context.now();
            senders.tell();
        }
        if (!owed) return;
        progressReports.dropDeparted();
        tellIfKnown();
    }

    /** A live batch with events has come, and this node holds so many bytes of its stream already. */
    void arrived(StreamId stream, Caller caller, long heldBytes, boolean passedOn) {
        boolean fillsWindow = heldBytes >= (ProgressReports.SHARES_UNDER_WAY - 1) * share.bytes(false);
        LastBatch before = lastBatches.get(stream);
        boolean onlyPassedOn = passedOn && (before == null || before.passedOn());
        lastBatches.put(stream, new LastBatch(caller, context.now(), fillsWindow, onlyPassedOn));
        // Just after a failover the controller may be waiting for it.
        if (before == null && reroutedNanos > oldNanos()) senders.arrived(new Sender(stream, false));
    }

    /** The stream's last batch must be sent again. */
    void refused(StreamId stream) {
        lastBatches.computeIfPresent(
                stream, (_, last) -> new LastBatch(last.caller(), last.nanos(), true, last.passedOn()));
    }

    private Set<Sender> senders() {
        Set<Sender> all = new LinkedHashSet<>();
        progressReports.attached().forEach(stream -> all.add(new Sender(stream, true)));
        lastBatches.forEach((stream, last) -> {
            if (!last.passedOn() && !all.contains(new Sender(stream, true))) all.add(new Sender(stream, false));
        });
        return all;
    }

    void nameSenders() {
        senders.tell();
    }

    /** For the cluster's status. */
    List<Problem> problems() {
        List<StreamId> silent = progressReports.silent();
        if (silent.isEmpty()) return List.of();
        String names = silent.stream()
                .limit(NAMED_STREAMS)
                .map(stream -> "'" + stream.name() + "'")
                .collect(Collectors.joining(", "));
        String more = silent.size() > NAMED_STREAMS ? " and " + (silent.size() - NAMED_STREAMS) + " more" : "";
        return List.of(Problem.Code.SILENT_PRODUCER.note("the producer of stream " + names + more
                + " is silent. Events that wait in it make no read stale until it is heard again"));
    }

    void turnedAway(StreamId stream) {
        progressReports.turnedAway(stream);
    }

    void shed(Set<StreamId> surplus) {
        progressReports.shed(surplus);
    }

    void turnAway(String why) {
        progressReports.turnAway(why);
        if (!context.state().participates(context.self())) progressReports.forgetAll();
        lastBatches.keySet().retainAll(streams.keySet());
    }

    /** A batch that had waited this long at its producer has been answered. */
    void answered(StreamId stream, long queuedNanos) {
        if (!watermarked.contains(stream))
            pastLag.note(queuedNanos, context.now() + context.state().intervalNanos() / 2);
    }

    /** A batch was refused for running ahead. The watermark must not take the silence that follows for the stream's end. */
    void pushedBack(StreamId stream, long queuedNanos) {
        pushedBack.add(stream);
        refused(stream);
        answered(stream, queuedNanos);
    }

    private long covered(StreamId stream) {
        return Math.max(context.state().stream(stream).next(), offered.getOrDefault(stream, 0L));
    }

    private void tellIfKnown() {
        long nanos = takeIfKnown();
        if (nanos != ToController.Lag.FOLLOWS) context.tellController(new ToController.Lag(tick, nanos));
    }

    private long takeIfKnown() {
        OptionalLong said = progressReports.earliestNanos();
        if (!owed || said.isEmpty() || context.now() < readByNanos) return ToController.Lag.FOLLOWS;
        owed = false;
        long oldest = Math.min(said.getAsLong(), tickNanos - pastLag.greatestNanos(context.now()));
        for (Map.Entry<StreamId, Backlog> entry : streams.entrySet()) {
            Backlog stream = entry.getValue();
            oldest = Math.min(oldest, stream.givenNanos(covered(entry.getKey())));
            if (!watermarked.contains(entry.getKey())) oldest = Math.min(oldest, tickNanos - stream.queuedNanos());
        }
        // A progress report comes from outside, and may be any number.
        return tickNanos - Math.max(oldest, Lease.never(tickNanos));
    }
}
