package io.tidetable.client;

import io.tidetable.wire.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets updates of one row be sent without waiting for one another, and still take effect in order, through retries and failovers too.
 * An update that fails does not stop the later ones. Any thread.
 *
 * <pre>{@code
 * order.next(update.row(), place -> session.updateAsync(update.at(place)));
 * }</pre>
 */
public final class UpdateOrder {
    /** A row's updates, for as long as any of them is under way. */
    private static final class Chain {
        final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        final Deque<Place> underWay = new ArrayDeque<>(1);
        long lastNumber;
    }

    /** One update's place in the order. */
    public final class Place {
        final RowKey row;
        private final Chain chain;
        private final long number;
        private @Nullable Runnable resend;

        private Place(RowKey row, Chain chain) {
            this.row = row;
            this.chain = chain;
            number = ++chain.lastNumber;
        }

        /** What the client tells the row's owner with the next try. */
        public Turn turn() {
            synchronized (UpdateOrder.this) {
                return new Turn(
                        chain.id, number, !chain.underWay.isEmpty() && chain.underWay.getFirst().number < number);
            }
        }

        /** The client calls this when the owner has answered that the update is out of turn. */
        public void resendWhenDue(Runnable send) {
            change(chain, () -> resend = send);
        }
    }

    private final Map<RowKey, Chain> chains = new HashMap<>();

    /**
     * Takes the row's next place.
     *
     * @param send sends at most one update {@linkplain Update#at at} that place, now or later, and completes no sooner than that update
     */
    public <T> CompletableFuture<T> next(RowKey row, Function<Place, CompletableFuture<T>> send) {
        Place place = take(row);
        return CompletableFuture.completedFuture(place)
                .thenCompose(send)
                .whenComplete((result, failure) -> leave(place))
                .copy();
    }

    private synchronized Place take(RowKey row) {
        var place = new Place(row, chains.computeIfAbsent(row, first -> new Chain()));
        place.chain.underWay.add(place);
        return place;
    }

    private void leave(Place place) {
        change(place.chain, () -> {
            place.chain.underWay.remove(place);
            if (place.chain.underWay.isEmpty()) chains.remove(place.row);
        });
    }

    /** Once the oldest update waits to be sent again, all that wait go behind it. So a chain regains its speed in one round trip. */
    private void change(Chain chain, Runnable step) {
        List<Runnable> resends = new ArrayList<>(0);
        synchronized (this) {
            step.run();
            if (chain.underWay.isEmpty() || chain.underWay.getFirst().resend == null) return;
            for (Place place : chain.underWay) {
                if (place.resend != null) resends.add(place.resend);
                place.resend = null;
            }
        }
        resends.forEach(Runnable::run);
    }
}
