package io.tidetable.bench.check;

import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes a run's events again, on all cores, and keeps those whose viewer or video is in one portion. No other event can change
 * that portion's rows, and a large run has billions.
 */
record PortionEvents(Workload workload, long startMillis, BitSet viewers, BitSet videos) {
    private static final int PIECE_EVENTS = 64 * Events.CAPACITY;
    private static final int PIECES_AT_ONCE = 64;

    /** Hands over the events of those ranges in order, on the caller's thread. */
    void forEach(List<History.Range> ranges, Consumer<Events> taker) {
        List<History.Range> pieces = new ArrayList<>();
        for (History.Range range : ranges)
            for (long from = range.from(); from < range.to(); from += PIECE_EVENTS)
                pieces.add(new History.Range(
                        range.stream(), range.name(), from, Math.min(range.to(), from + PIECE_EVENTS)));
        for (int first = 0; first < pieces.size(); first += PIECES_AT_ONCE)
            pieces.subList(first, Math.min(pieces.size(), first + PIECES_AT_ONCE)).parallelStream()
                    .map(this::make)
                    .toList()
                    .forEach(piece -> piece.forEach(taker));
    }

    private List<Events> make(History.Range piece) {
        Events all = new Events();
        List<Events> kept = new ArrayList<>(List.of(new Events()));
        for (long at = piece.from(); at < piece.to(); at += all.count) {
            workload.events(piece.stream(), at, piece.to(), startMillis, all);
            for (int i = 0; i < all.count; i++) {
                if (!viewers.get(all.viewer[i]) && !videos.get(all.video[i])) continue;
                if (kept.getLast().count == Events.CAPACITY) kept.add(new Events());
                kept.getLast().add(all, i);
            }
        }
        return kept;
    }
}
