package io.tidetable.core.controller.context;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.batch.StreamState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * R1: the attempts that an epoch admits. Each continues its stream from the committed offset, and no two overlap.
 *
 * @param attempts in the order of R4
 * @param ranges what those attempts hold, by stream and offset
 * @param leftBehindNanos for each reporting member, the age of its oldest input that is not admitted
 * @param leftOut the members that offered input which is not admitted
 * @param discarded attempts that lost to another of the same range
 */
public record Manifest(
        List<ToExecutor.AttemptId> attempts,
        List<ToController.Range> ranges,
        List<Decision.Consumed> consumed,
        long events,
        Map<Peer, Long> leftBehindNanos,
        Set<Peer> leftOut,
        int discarded) {
    private record Offer(Peer reader, ToController.Range range) {}

    private static final Comparator<Offer> BY_OFFSET =
            Comparator.comparingLong(offer -> offer.range.span().from());

    /** @param reports in order of arrival, so that of two attempts the first to report wins */
    public static Manifest of(Map<Peer, ToController.Report> reports, ClusterState state, boolean admitInput) {
        return admitting(reports, state, _ -> admitInput);
    }

    public static Manifest admitting(
            Map<Peer, ToController.Report> reports, ClusterState state, Predicate<ToController.Range> admissible) {
        Map<StreamId, List<Offer>> offers = new TreeMap<>(foldingOrder(state));
        Map<Peer, Long> leftBehind = new HashMap<>();
        reports.forEach((reader, report) -> {
            leftBehind.put(reader, report.age().backlogNanos());
            report.input()
                    .ranges()
                    .forEach(range -> offers.computeIfAbsent(range.stream(), _ -> new ArrayList<>())
                            .add(new Offer(reader, range)));
        });
        List<ToExecutor.AttemptId> attempts = new ArrayList<>();
        List<ToController.Range> ranges = new ArrayList<>();
        List<Decision.Consumed> consumed = new ArrayList<>();
        Set<Peer> leftOut = new HashSet<>();
        long events = 0;
        int discarded = 0;
        for (Map.Entry<StreamId, List<Offer>> stream : offers.entrySet()) {
            StreamPosition position = state.stream(stream.getKey());
            Span whole = position.whole();
            long next = whole.to();
            List<Span> spans = new ArrayList<>();
            List<Span> batches = new ArrayList<>(0);
            StreamState streamState = StreamState.NONE;
            StreamTime time = StreamTime.NONE;
            List<Offer> fencedWithHistory = new ArrayList<>(0);
            stream.getValue().sort(BY_OFFSET);
            Peer reader = furthestReader(stream.getValue(), next, admissible);
            for (Offer offer : stream.getValue()) {
                if (admissible.test(offer.range)
                        && offer.reader.equals(reader)
                        && offer.range.span().from() == next) {
                    attempts.add(new ToExecutor.AttemptId(offer.reader.incarnation(), offer.range.attempt()));
                    ranges.add(offer.range);
                    spans.addAll(offer.range.parts());
                    spans.add(offer.range.span());
                    batches.addAll(offer.range.standaloneBatches());
                    streamState = streamState.then(offer.range.state());
                    time = time.then(offer.range.time());
                    events += offer.range.events();
                    whole = whole.followedBy(offer.range.span(), offer.range.bytes());
                    next = whole.to();
                } else {
                    fencedWithHistory.add(offer);
                }
            }
            for (Offer offer : fencedWithHistory) {
                if (offer.range.span().from() < next) discarded++;
                if (offer.range.span().to() <= next) continue;
                leftBehind.merge(offer.reader, offer.range.ageNanos(), Math::max);
                leftOut.add(offer.reader);
            }
            if (spans.isEmpty()) continue;
            if (whole.checked() && !whole.equals(spans.getLast())) spans.add(whole);
            String owner = ranges.getLast().owner();
            consumed.add(new Decision.Consumed(
                    stream.getKey(), spans, streamState, time, batches, owner.equals(position.owner()) ? "" : owner));
        }
        Turns turns = Turns.of(ranges, state);
        if (!turns.blocked().isEmpty())
            return admitting(
                    reports, state, admissible.and(range -> !turns.blocked().contains(range)));
        return new Manifest(
                turns.order().stream().map(attempts::get).toList(),
                ranges,
                consumed,
                events,
                leftBehind,
                leftOut,
                discarded);
    }

    /** Whether an epoch that may take only that range would take it. All that the range follows must have been committed. */
    public static boolean admitsAlone(ToController.Range range, ClusterState state) {
        return Turns.of(List.of(range), state).blocked().isEmpty()
                && range.span().from() == state.stream(range.stream()).next();
    }

    /** R4: the feeds of copies come first, so that all look-ups of an epoch find the same rows, whatever their round. */
    private static Comparator<StreamId> foldingOrder(ClusterState state) {
        return Comparator.comparing((StreamId stream) ->
                        !(stream.isFeed() && state.job().catalog().fillsCopy(stream.source())))
                .thenComparing(Comparator.naturalOrder());
    }

    /**
     * The node whose admissible ranges lead furthest from that offset. A producer that changes nodes leaves a short attempt at the old
     * one, which would make all that it has sent since wait for another epoch. Ranges of two nodes are never joined, since
     * they may be those of two senders.
     */
    private static Peer furthestReader(List<Offer> byOffset, long from, Predicate<ToController.Range> admissible) {
        Map<Peer, Long> reach = new LinkedHashMap<>();
        for (Offer offer : byOffset) {
            Span span = offer.range.span();
            if (span.from() == reach.computeIfAbsent(offer.reader, _ -> from) && admissible.test(offer.range))
                reach.put(offer.reader, span.to());
        }
        return Collections.max(reach.entrySet(), Map.Entry.comparingByValue()).getKey();
    }
}
