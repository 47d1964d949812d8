package io.tidetable.client.internal;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds out when an epoch has reached every owner. Nodes hear of a commit a few milliseconds apart, so a reader that is
 * shown the epoch sooner, and keeps no token, can get an older one from its next read. Any thread.
 */
final class EpochSpread {
    /** An owner that is behind for longer marks its reads stale, and must not hold up the reads of all others. */
    private static final int PATIENCE_INTERVALS = 2;

    /** An owner that falls silent cannot say what it has, so a reader that comes now and then has later epochs asked for too. */
    private static final int EPOCHS_FOLLOWED = 20;
    /** While an owner is late, this is how often it is looked up whether it still owns anything. */
    private static final long LOOK_MILLIS = 20;

    private record Round(long epoch, CompletableFuture<Void> spread) {}

    private final Dispatcher dispatcher;
    private volatile Round round = new Round(0, CompletableFuture.completedFuture(null));

    /** Questions about the next epoch, asked early so that their answers arrive with the first reads of that epoch. */
    private Map<String, CompletableFuture<Long>> early = Map.of();

    /** The newest epoch that a reader has been shown, or waits for. */
    private volatile long wanted;

    EpochSpread(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Never fails. */
    CompletableFuture<Void> await(long epoch) {
        if (epoch > wanted) wanted = epoch;
        Round last = round;
        return (epoch <= last.epoch ? last : start(epoch)).spread;
    }

    private synchronized Round start(long epoch) {
        if (epoch <= round.epoch) return round;
        List<String> owners = dispatcher.view().topology().owning();
        Map<String, CompletableFuture<Long>> answers = forEach(owners, owner -> reached(owner, epoch));
        Round started = new Round(epoch, allOf(answers));
        round = started;
        if (!started.spread.isDone()) excuseReplaced(answers);
        Map<String, CompletableFuture<Long>> next = forEach(owners, owner -> ask(owner, epoch + 1));
        early = next;
        var unused = allOf(next).thenRun(() -> dispatcher.loop().execute(() -> follow(next)));
        return started;
    }

    private void follow(Map<String, CompletableFuture<Long>> answers) {
        long everywhere = answers.values().stream()
                .mapToLong(CompletableFuture::join)
                .min()
                .orElse(0);
        if (everywhere <= wanted + EPOCHS_FOLLOWED) start(everywhere);
    }

    /** Epochs go on without an owner that has been passed over, and the map may be from before that. */
    private void excuseReplaced(Map<String, CompletableFuture<Long>> answers) {
        Runnable look = () -> {
            List<String> owning = dispatcher.view().topology().owning();
            answers.forEach((owner, answer) -> {
                if (!owning.contains(owner)) answer.complete(0L);
            });
            if (allOf(answers).isDone()) return;
            dispatcher.wantMap(System.nanoTime());
            excuseReplaced(answers);
        };
        var unused = dispatcher.loop().schedule(look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static Map<String, CompletableFuture<Long>> forEach(
            List<String> owners, Function<String, CompletableFuture<Long>> question) {
        return owners.stream().distinct().collect(Collectors.toMap(owner -> owner, question));
    }

    private static CompletableFuture<Void> allOf(Map<String, CompletableFuture<Long>> answers) {
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Long> reached(String owner, long epoch) {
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
