package io.tidetable.core.controller.input;

import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Limits;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * P6: the producers of a lost node, until they have turned up at others. No member speaks for their events meanwhile.
 *
 * <p>Each member tells the sum of its producers' hashes, so the total over all members stays the same when a producer
 * moves. After a loss, all have turned up once the total is what it was before. If other producers come or go meanwhile
 * it never is, and the wait lasts as long as for any silent producer.
 */
final class MissingProducers {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PRODUCER_SILENCE_MILLIS);

    /** @param total as it was when the member last spoke. Its producers may move before it is known to be lost. */
    private record Word(long own, long total) {}

    private final Map<Peer, Word> words = new HashMap<>();
    private Set<Peer> participants = Set.of();
    private long sum;

    /** Whether all participants have spoken at some time. Until then the last controller's total stands. */
    private boolean counted;

    private long inherited;

    /** The total that is waited for. */
    private long expected;

    private long untilNanos;

    MissingProducers(long now) {
        untilNanos = now;
    }

    void heard(Peer member, ToController.Producers producers, long now) {
        if (!participants.contains(member)) return;
        if (!counted && inherited == 0) expected = inherited = producers.total();
        Word earlier = words.get(member);
        sum += producers.own() - (earlier == null ? 0 : earlier.own);
        words.put(member, new Word(producers.own(), total(now)));
        review(now);
    }

    /** Call for a member that has gone without a handover, before {@link #follow}. */
    void lost(Peer member, long now) {
        Word last = words.get(member);
        if (last != null && last.own == 0) return;
        if (now >= untilNanos) expected = last == null ? total(now) : last.total;
        untilNanos = now + PATIENCE_NANOS;
    }

    /** Call if members were lost with the last controller. */
    void lostBeforeTakeover(long now) {
        untilNanos = now + PATIENCE_NANOS;
    }

    void follow(Collection<Peer> members, long now) {
        participants = Set.copyOf(members);
        words.keySet().retainAll(participants);
        sum = words.values().stream().mapToLong(Word::own).sum();
        review(now);
    }

    private void review(long now) {
        counted |= words.size() == participants.size();
        if (counted && sum == expected) untilNanos = Math.min(untilNanos, now);
    }

    /** What members keep for the next controller. */
    long total(long now) {
        if (now < untilNanos) return expected;
        return counted ? sum : inherited;
    }

    /** An epoch that begins before this may lack events of which no member knows. */
    long untilNanos() {
        return untilNanos;
    }
}
