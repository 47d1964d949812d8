package io.tidetable.client.internal.read;

import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Finds out when an epoch has reached every owner. Nodes hear of a commit a few milliseconds apart, so a reader that is
 * shown the epoch sooner, and keeps no token, can get an older one from its next read. Any thread.
 */
public final class EpochSpread {
    /** An owner is waited for this long, or {@link Limits#READ_LEASE_MILLIS} if that is more. It then has the epoch, or holds no read lease. */
    private static final int PATIENCE_INTERVALS = 2;

    /** An owner that falls silent cannot say what it has, so a reader that comes now and then has later epochs asked for too. */
    private static final int EPOCHS_FOLLOWED = 20;
    /** While an owner is late, this is how often it is looked up whether it still owns anything. */
    private static final long LOOK_MILLIS = 20;

    private record Round(long epoch, CompletableFuture<Void> spread, long endNanos) {}

    private final Dispatcher dispatcher;
    private volatile Round round = new Round(0, CompletableFuture.completedFuture(null), 0);

    /** Questions about the next epoch, asked early so that their answers arrive with the first reads of that epoch. */
    private Map<String, CompletableFuture<Long>> early = Map.of();

    /** The newest epoch that a reader has been shown, or waits for. */
    private volatile long wanted;

    public EpochSpread(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Never fails. */
    public CompletableFuture<Void> await(long epoch) {
        if (epoch > wanted) wanted = epoch;
        Round last = round;
        return (epoch <= last.epoch ? last : start(epoch)).spread;
    }

    private synchronized Round start(long epoch) {
        if (epoch <= round.epoch) return round;
        List<String> owners = dispatcher.view().topology().owning();
        Round started = new Round(
                epoch, new CompletableFuture<>(), System.nanoTime() + patience().toNanos());
        round = started;
        confirm(started, forEach(owners, (owner, digest) -> reached(owner, digest, epoch)));
        Map<String, CompletableFuture<Long>> next = forEach(owners, (owner, digest) -> ask(owner, digest, epoch + 1));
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

    /** An owner that cannot be reached is not excused, since other readers may still reach it. */
    private void confirm(Round open, Map<String, CompletableFuture<Long>> answers) {
        var unused = allOf(answers).thenRun(() -> {
            if (answers.values().stream().allMatch(answer -> answer.join() >= open.epoch)) open.spread.complete(null);
        });
        if (open.spread.isDone()) return;
        var unusedLook = dispatcher.loop().schedule(() -> look(open, answers), LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** If an owner has been replaced, all are asked anew: they now answer only once that owner has lost its read lease. */
    private void look(Round open, Map<String, CompletableFuture<Long>> answers) {
        long now = System.nanoTime();
        if (now - open.endNanos >= 0 || dispatcher.closed()) open.spread.complete(null);
        if (open.spread.isDone()) return;
        dispatcher.wantMap(now);
        List<String> owners = dispatcher.view().topology().owning();
        boolean sameOwners = answers.keySet().equals(Set.copyOf(owners));
        confirm(open, forEach(owners, (owner, digest) -> {
            CompletableFuture<Long> answer = sameOwners ? answers.get(owner) : null;
            return answer == null || answer.getNow(open.epoch) < open.epoch ? ask(owner, digest, open.epoch) : answer;
        }));
    }

    private Duration patience() {
        long intervals = PATIENCE_INTERVALS * dispatcher.view().topology().intervalNanos();
        return Duration.ofNanos(Math.max(intervals, TimeUnit.MILLISECONDS.toNanos(Limits.READ_LEASE_MILLIS)));
    }

    private static Map<String, CompletableFuture<Long>> forEach(
            List<String> owners, BiFunction<String, Long, CompletableFuture<Long>> question) {
        long digest = Request.AwaitEpoch.digest(owners);
        return owners.stream()
                .distinct()
                .collect(Collectors.toMap(owner -> owner, owner -> question.apply(owner, digest)));
    }

    private static CompletableFuture<Void> allOf(Map<String, CompletableFuture<Long>> answers) {
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Long> reached(String owner, long digest, long epoch) {
        CompletableFuture<Long> asked = early.get(owner);
        if (asked != null && asked.getNow(0L) >= epoch) return asked;
        // The early question may time out, or be answered with an epoch in between, so it cannot stand alone.
        CompletableFuture<Long> known = ask(owner, digest, epoch);
        if (asked != null) {
            var unused = asked.thenAccept(at -> {
                if (at >= epoch) known.complete(at);
            });
        }
        return known;
    }

    /** Gives the owner's epoch, or 0 if it does not get that far in time, cannot be reached, or knows of other owners than those of the digest. */
    private CompletableFuture<Long> ask(String owner, long digest, long epoch) {
        Duration wait = patience();
        var call = new NodeCall<>(
                dispatcher,
                Reply.AtEpoch.class,
                id -> new Request.AwaitEpoch(id, epoch, (int) wait.toMillis(), digest));
        return dispatcher
                .submit(call.onceTo(owner).taking(wait), wait.plusNanos(Call.GRACE_NANOS), false)
                .handle((reply, failure) -> reply == null ? 0 : reply.epoch());
    }
}
