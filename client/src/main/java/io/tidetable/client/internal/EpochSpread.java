package io.tidetable.client.internal;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds out when an epoch has reached every owner. Nodes hear of a commit a few milliseconds apart, so a reader that is
 * shown the epoch sooner, and keeps no token, can get an older one from its next read. Any thread.
 */
final class EpochSpread {
    /** An owner that is behind for longer marks its reads stale, and must not hold up the reads of all others. */
    private static final int PATIENCE_INTERVALS = 2;

    private record Round(long epoch, CompletableFuture<Void> spread) {}

    private final Dispatcher dispatcher;
    private volatile Round round = new Round(0, CompletableFuture.completedFuture(null));

    /** Questions about the next epoch, asked early so that their answers arrive with the first reads of that epoch. */
    private Map<String, CompletableFuture<Long>> early = Map.of();

    EpochSpread(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Never fails. */
    CompletableFuture<Void> await(long epoch) {
        Round last = round;
        return (epoch <= last.epoch ? last : start(epoch)).spread;
    }

    private synchronized Round start(long epoch) {
        if (epoch <= round.epoch) return round;
        List<String> owners = dispatcher.view().topology().owning();
        var all = owners.stream().map(owner -> reached(owner, epoch)).toArray(CompletableFuture<?>[]::new);
        round = new Round(epoch, CompletableFuture.allOf(all));
        early = owners.stream()
                .collect(Collectors.toMap(owner -> owner, owner -> ask(owner, epoch + 1), (one, same) -> one));
        return round;
    }

    private CompletableFuture<?> reached(String owner, long epoch) {
        CompletableFuture<Long> asked = early.get(owner);
        if (asked != null && asked.getNow(0L) >= epoch) return asked;
        // The early question may time out, or be answered with an epoch in between, so it cannot stand alone.
        CompletableFuture<Long> known = ask(owner, epoch);
        if (asked != null) {
            var unused = asked.thenAccept(at -> {
                if (at >= epoch) known.complete(at);
            });
        }
        return known;
    }

    /** Gives the owner's epoch, or 0 if it does not get that far in time or cannot be reached. */
    private CompletableFuture<Long> ask(String owner, long epoch) {
        Duration wait = Duration.ofNanos(
                PATIENCE_INTERVALS * dispatcher.view().topology().intervalNanos());
        var call = new NodeCall<>(
                dispatcher, Reply.AtEpoch.class, id -> new Request.AwaitEpoch(id, epoch, (int) wait.toMillis()));
        return dispatcher
                .submit(call.onceTo(owner).taking(wait), wait.plusNanos(Call.GRACE_NANOS), false)
                .handle((reply, failure) -> reply == null ? 0 : reply.epoch());
    }
}
