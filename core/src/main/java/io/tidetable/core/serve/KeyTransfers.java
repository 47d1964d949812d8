package io.tidetable.core.serve;

import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.core.idempotency.IdSlice;
import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.idempotency.RestoredKeys;
import io.tidetable.core.idempotency.RowTag;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.core.read.Reads;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.wal.Updates;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.FingerprintPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Hands a partition's idempotency keys to a backup, and takes them from a restore, so that a retry may cross both (R7). */
record KeyTransfers(Context context, Reads reads, Updates updates) {
    private static final int WAIT_MILLIS = 1000;
    private static final long MAX_MILLIS_LEFT = 1L << 46;

    private record Stamped(long stamp, UsedKeys.Key key) {}

    /** Any thread. */
    static void check(UsedKeys used) {
        byte[] page = used.fingerprints();
        if ((used.keys().isEmpty() && page.length == 0) || used.keys().size() > UsedKeys.MOST)
            throw new MalformedException("a request restores 1 to " + UsedKeys.MOST + " keys, or fingerprints");
        if (page.length > 0 && (page.length > Limits.UPDATE_BYTES / 2 || !FingerprintPage.isWellFormed(page)))
            throw new MalformedException("a page of fingerprints is malformed");
        if (used.keys().stream().anyMatch(key -> key.millisLeft() <= 0 || key.millisLeft() > MAX_MILLIS_LEFT))
            throw new MalformedException("a key has an impossible lifetime");
    }

    void restore(Request.RestoreKeys request, Caller caller) {
        var state = context.state();
        Request.Update carrier =
                RestoredKeys.carrier(request.id(), request.used(), state.committed(), intervalMillis());
        updates.submit(carrier, caller, Updates.Check.NONE);
    }

    void erased(Request.GetErasedIds request, Caller caller) {
        reads.whenAt(request.epoch(), WAIT_MILLIS, request, caller, () -> {
            IdempotencyTable idempotency = updates.idempotency(request.partition());
            caller.reply(
                    idempotency == null
                            ? reads.view().unserved(request.id(), request.partition())
                            : new Reply.ErasedIds(
                                    request.id(),
                                    idempotency.oldestErasedStamp(),
                                    idempotency.erasedUntilMillis(),
                                    homesOf(idempotency.strays())));
        });
    }

    private List<Integer> homesOf(long strays) {
        if (strays == RowTag.NONE) return List.of();
        int partitions = context.state().partitions();
        return IntStream.rangeClosed(
                        RowTag.firstPartition(strays, partitions), RowTag.lastPartition(strays, partitions))
                .boxed()
                .toList();
    }

    void list(Request.ScanKeys request, Caller caller) {
        if (request.position() < 0 || request.position() > FingerprintPage.END) {
            caller.reply(new Reply.Refused(request.id(), Refusal.INVALID, "a position has 32 bits"));
            return;
        }
        reads.whenAt(request.epoch(), WAIT_MILLIS, request, caller, () -> {
            IdempotencyTable idempotency = updates.idempotency(request.partition());
            if (idempotency == null) {
                caller.reply(reads.view().unserved(request.id(), request.partition()));
                return;
            }
            List<IdSlice> slices = idempotency.slicesAfter(Math.min(request.after(), request.epoch()));
            FingerprintPage fingerprints = request.position() == FingerprintPage.END
                    ? new FingerprintPage(new byte[0], FingerprintPage.END)
                    : idempotency.fingerprints().page(request.position());
            double intervalMillis = intervalMillis();
            long keyEpochs = context.tuning().keyEpochs(context.state().intervalNanos());
            long timeMillis = context.state().recent(1).getFirst().timeMillis();
            UncountedEpochs uncounted = context.state().uncounted();
            context.workers()
                    .run(
                            Workers.Urgency.BACKGROUND,
                            () -> {
                                try {
                                    return page(
                                            request,
                                            slices,
                                            fingerprints,
                                            keyEpochs,
                                            intervalMillis,
                                            timeMillis,
                                            uncounted);
                                } finally {
                                    slices.forEach(IdSlice::close);
                                }
                            },
                            caller::reply);
        });
    }

    private double intervalMillis() {
        return context.state().intervalNanos() / 1e6;
    }

    /** Leaves out the ids that clients made for themselves, since such a request names its cluster, and any other refuses it. */
    private static Reply.Keys page(
            Request.ScanKeys request,
            List<IdSlice> slices,
            FingerprintPage fingerprints,
            long keyEpochs,
            double intervalMillis,
            long timeMillis,
            UncountedEpochs uncounted) {
        List<Stamped> found = new ArrayList<>();
        long through = request.epoch();
        for (IdSlice slice : slices.stream()
                .sorted(Comparator.comparingLong(IdSlice::firstStamp))
                .toList()) {
            if (slice.firstStamp() > through) break;
            slice.forEach(entry -> {
                IdempotencyTable.Answer answer = entry.answer();
                long life = answer.expires() - answer.stamp();
                long epochsLeft = uncounted.left(answer.stamp(), answer.expires(), request.epoch());
                long millisLeft = Math.max((long) Math.ceil(epochsLeft * intervalMillis), slice.millisLeft(timeMillis));
                if (answer.stamp() > request.after()
                        && answer.stamp() <= request.epoch()
                        && millisLeft > 0
                        && entry.high() != RestoredKeys.CARRIER
                        && (life != Limits.REQUEST_ID_EPOCHS || life == keyEpochs))
                    found.add(new Stamped(
                            answer.stamp(),
                            new UsedKeys.Key(
                                    entry.high(),
                                    entry.low(),
                                    answer.bodyHash(),
                                    answer.applied(),
                                    millisLeft,
                                    entry.rowTag())));
            });
            if (found.size() <= UsedKeys.MOST) continue;
            found.sort(Comparator.comparingLong(Stamped::stamp));
            long last = found.get(UsedKeys.MOST).stamp();
            found.removeIf(one -> one.stamp > last);
            through = last;
        }
        List<UsedKeys.Key> keys = found.stream().map(Stamped::key).toList();
        byte[] page = withoutLater(request, slices, fingerprints);
        return new Reply.Keys(
                request.id(), new UsedKeys(request.partition(), keys, page), through, fingerprints.next());
    }

    /** The backup lacks the updates after its epoch, so a restored cluster must take their keys as new. */
    private static byte[] withoutLater(Request.ScanKeys request, List<IdSlice> slices, FingerprintPage page) {
        if (page.bytes().length == 0) return page.bytes();
        Set<Long> inPage = new HashSet<>();
        FingerprintPage.forEach(page.bytes(), (fingerprint, _, _) -> inPage.add(fingerprint));
        for (IdSlice slice : slices)
            if (slice.lastStamp() > request.epoch())
                slice.forEach(entry -> {
                    if (entry.answer().stamp() > request.epoch())
                        inPage.remove(Fingerprints.of(entry.high(), entry.low()));
                });
        return FingerprintPage.without(page.bytes(), (fingerprint, _) -> !inPage.contains(fingerprint));
    }
}
