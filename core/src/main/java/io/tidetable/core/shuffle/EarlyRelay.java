package io.tidetable.core.shuffle;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Passes the first round's small blocks on while the controller still gathers reports, once a tick. It guesses that the readers will
 * be those of the last epoch, and waits for their offers. A wrong guess costs only time: R2 leaves it to the manifest which attempts
 * count, and the {@link RoundInput} passes on those that are still missing. It serves one routing version.
 */
public final class EarlyRelay {
    private final Context context;
    private final Staging staging;
    /** By reader, the attempts that it has offered to the newest tick. */
    private final Map<Long, List<Long>> offers = new LinkedHashMap<>();

    private Grid grid = new Grid(List.of());
    private Set<Long> readers = Set.of();
    private long tick;
    private boolean done;

    public EarlyRelay(Context context, Staging staging) {
        this.context = context;
        this.staging = staging;
    }

    /** From now on nothing more is passed on early for that epoch's tick. */
    public void opened(Grid over, ToExecutor.Open open) {
        grid = over;
        tick = open.tick();
        done = true;
        int self = grid.placeOf(context.self().incarnation());
        readers = open.manifest().stream()
                .map(ToExecutor.AttemptId::reader)
                .filter(reader -> grid.relay(grid.placeOf(reader), grid.columnOf(self)) == self)
                .collect(Collectors.toSet());
    }

    /** Call once the blocks that came with the offer are staged. */
    public void offered(Peer reader, ToExecutor.Offer offer) {
        if (readers.isEmpty() || offer.attempts().isEmpty()) return;
        if (offer.tick() - tick > 0) {
            tick = offer.tick();
            done = false;
            offers.clear();
        }
        if (done || offer.tick() != tick) return;
        offers.put(reader.incarnation(), offer.attempts());
        done = offers.keySet().containsAll(readers);
        if (done) passOn();
    }

    private void passOn() {
        List<ToExecutor.AttemptId> attempts = new ArrayList<>();
        Map<Integer, Parcel> byOwner = new HashMap<>();
        offers.forEach((reader, numbers) -> {
            for (long number : numbers) {
                var attempt = new ToExecutor.AttemptId(reader, number);
                Parcel parcel = staging.toRelay(new Staging.OfAttempt(attempt));
                if (parcel == null) continue;
                parcel.deal(attempts.size(), byOwner);
                attempts.add(attempt);
            }
        });
        var none = ToExecutor.RelayedEarly.of(tick, attempts, grid.owners());
        int self = grid.placeOf(context.self().incarnation());
        for (int owner : grid.column(grid.columnOf(self), self)) {
            var message = byOwner.containsKey(owner) ? none.with(byOwner.get(owner)) : none;
            if (owner == self) staging.add(context.self(), message);
            else context.send(grid.owners().get(owner), TrafficClass.EPOCH, message);
        }
    }
}
