package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A read that is not marked stale holds all that reached the cluster two intervals before it, less the twentieth of
 * an interval that is allowed for the way there. It also holds what a known producer was given by then,
 * even if that producer's node is lost. Without faults, no read is stale or refused.
 */
public final class P6Fresh implements Invariant {
    /** A missing producer is waited for from its last question, which may be a second before it was given the event. */
    private static final long AWAITED_NANOS =
            TimeUnit.MILLISECONDS.toNanos(Limits.PRODUCER_SILENCE_MILLIS - 2 * Limits.PROGRESS_REPORT_HOLD_MILLIS);

    /** A read that is held up on its way may find that wait over. */
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PRODUCER_SILENCE_MILLIS);

    private final long boundNanos;
    private final boolean calm;
    private final Epochs epochs;
    private final Gaps gaps;

    public P6Fresh(World world, Epochs epochs, boolean calm) {
        long intervalNanos = world.setup.intervalNanos();
        this.gaps = new Gaps(world, epochs);
        this.boundNanos = 2 * intervalNanos - intervalNanos / 20;
        this.calm = calm;
        this.epochs = epochs;
    }

    @Override
    public void arrived(Server server, Request request) {
        if (request instanceof Request.Produce batch) gaps.arrived(server, batch);
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (request instanceof Request.Produce batch) gaps.answered(batch, reply);
        if (!calm || !(request instanceof Request.Read read) || read.exact()) return;
        require(
                !(reply instanceof Reply.Row row && row.stale())
                        && !(reply instanceof Reply.Refused refused && refused.reason() != Refusal.NOT_OWNER),
                () -> "with no fault, " + server + " answered " + Show.of(reply));
    }

    @Override
    public void atEnd(History history, Model model) {
        judge(history);
    }

    public void judge(History history) {
        NavigableMap<Long, Write> newestBy = new TreeMap<>();
        List<Write> reached = history.writes.stream()
                .filter(Write::acknowledged)
                .sorted(Comparator.comparingLong(this::countsFrom))
                .toList();
        for (Write write : reached) {
            if (newestBy.isEmpty() || write.epoch > newestBy.lastEntry().getValue().epoch)
                newestBy.put(countsFrom(write), write);
        }
        for (History.Read read : history.reads) {
            var due = newestBy.lowerEntry(read.sentAt() - boundNanos);
            if (read.stale() || due == null) continue;
            require(
                    due.getValue().epoch <= read.epoch(),
                    () -> read + " is not marked stale, but lacks " + due.getValue() + " of " + due.getKey() / 1e9);
        }
        for (Write.Event event : history.all(Write.Event.class))
            if (event.countsAtOnce && event.acknowledged()) history.reads.forEach(read -> judge(read, event));
    }

    private long countsFrom(Write write) {
        return write instanceof Write.Event event ? gaps.countsFrom(event) : write.arrivedAt;
    }

    private void judge(History.Read read, Write.Event given) {
        long age = read.sentAt() - given.sentAt;
        if (read.stale() || age <= boundNanos || age > AWAITED_NANOS) return;
        if (read.arrivedAt() - given.lastAskedAt.getAsLong() > WAIT_NANOS) return;
        if (epochs.restartedBetween(given.sentAt - AWAITED_NANOS, read.sentAt())) return;
        require(
                given.epoch <= read.epoch(),
                () -> read + " is not marked stale, but lacks " + given + ", given at " + given.sentAt / 1e9);
    }
}
