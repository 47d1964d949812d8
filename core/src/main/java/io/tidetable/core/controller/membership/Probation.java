package io.tidetable.core.controller.membership;

import io.tidetable.core.message.ToMember;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps a fenced node out for a while, and twice as long each time that it is soon fenced again. It also counts each node's crashes.
 * The voters keep copies, so a new controller goes on where the last one stopped.
 */
public final class Probation {
    private static final int MAX_DOUBLINGS = 5;

    private record Sentence(long fromNanos, long untilNanos, int doublings, String reason) {}

    /** @param count how many crashes have followed closely on one another */
    private record Crashes(int count, long lastNanos) {}

    private final Map<String, Sentence> sentences = new TreeMap<>();
    private final Map<String, Crashes> crashes = new TreeMap<>();
    private long changes;

    /** @param firstNanos how long a first sentence lasts */
    void begin(String node, long firstNanos, String reason, long now) {
        Sentence last = sentences.get(node);
        // A slight offence, such as one silence, does not double the sentence for a grave one.
        boolean again = last != null
                && now - last.untilNanos < firstNanos << MAX_DOUBLINGS
                && last.untilNanos - last.fromNanos >= firstNanos;
        int doublings = last != null && again ? Math.min(last.doublings + 1, MAX_DOUBLINGS) : 0;
        sentences.put(node, new Sentence(now, now + (firstNanos << doublings), doublings, reason));
        changes++;
    }

    /** Begins the node's sentence anew. It has not been let back, so the sentence is not doubled. */
    void repeat(String node, long firstNanos, String reason, long now) {
        Sentence last = sentences.get(node);
        int doublings = last == null ? 0 : last.doublings;
        sentences.put(node, new Sentence(now, now + (firstNanos << doublings), doublings, reason));
        changes++;
    }

    /** The node has shown that it is still unwell. */
    void extend(String node, long untilNanos) {
        Sentence sentence = sentences.get(node);
        if (sentence == null || untilNanos - sentence.untilNanos <= 0) return;
        sentences.put(node, new Sentence(sentence.fromNanos, untilNanos, sentence.doublings, sentence.reason));
        changes++;
    }

    boolean knows(String node) {
        return sentences.containsKey(node);
    }

    /** When each node's last sentence began. */
    Map<String, Long> beginnings() {
        Map<String, Long> nanos = new TreeMap<>();
        sentences.forEach((node, sentence) -> nanos.put(node, sentence.fromNanos));
        return nanos;
    }

    long leftNanos(String node, long now) {
        Sentence sentence = sentences.get(node);
        return sentence == null ? 0 : Math.max(0, sentence.untilNanos - now);
    }

    long servedNanos(String node, long now) {
        Sentence sentence = sentences.get(node);
        return sentence == null ? 0 : now - sentence.fromNanos;
    }

    /** Whether another node was fenced for that reason at that moment, or at most so long before. */
    boolean fencedAnother(String node, String reason, long moment, long beforeNanos) {
        return sentences.entrySet().stream()
                .filter(entry ->
                        !entry.getKey().equals(node) && entry.getValue().reason.equals(reason))
                .map(entry -> moment - entry.getValue().fromNanos)
                .anyMatch(nanos -> nanos >= 0 && nanos < beforeNanos);
    }

    Optional<String> reason(String node) {
        return Optional.ofNullable(sentences.get(node)).map(Sentence::reason);
    }

    /** @param closeNanos a crash follows closely if the last one, or the end of the sentence for that one, is no longer ago */
    void crashed(String node, long closeNanos, long now) {
        Crashes last = crashes.get(node);
        Sentence sentence = sentences.get(node);
        boolean close = last != null
                && (now - last.lastNanos < closeNanos || (sentence != null && now - sentence.untilNanos < closeNanos));
        crashes.put(node, new Crashes(last != null && close ? last.count + 1 : 1, now));
        changes++;
    }

    /** How many crashes in a row the node has had, if no sentence has begun since the last one. */
    int unpunishedCrashes(String node) {
        Crashes last = crashes.get(node);
        Sentence sentence = sentences.get(node);
        return last == null || (sentence != null && sentence.fromNanos - last.lastNanos >= 0) ? 0 : last.count;
    }

    /** How many nodes have crashed in that time. */
    long crashedWithin(long nanos, long now) {
        return crashes.values().stream()
                .filter(last -> now - last.lastNanos < nanos)
                .count();
    }

    /** Forgets the nodes that have done nothing wrong for so long. */
    void forget(long nanos, long now) {
        sentences.values().removeIf(sentence -> now - sentence.untilNanos > nanos);
        crashes.values().removeIf(last -> now - last.lastNanos > nanos);
    }

    /** It grows with each change that the voters must hear of. */
    long changes() {
        return changes;
    }

    /** Its times count from now, since clocks differ. */
    ToMember.ProbationCopy copy(long now) {
        List<ToMember.Sentence> served = sentences.entrySet().stream()
                .map(entry -> new ToMember.Sentence(
                        entry.getKey(),
                        entry.getValue().fromNanos - now,
                        entry.getValue().untilNanos - now,
                        entry.getValue().doublings,
                        entry.getValue().reason))
                .toList();
        List<ToMember.Crashes> crashed = crashes.entrySet().stream()
                .map(entry ->
                        new ToMember.Crashes(entry.getKey(), entry.getValue().count, entry.getValue().lastNanos - now))
                .toList();
        return new ToMember.ProbationCopy(served, crashed);
    }

    public void adopt(ToMember.ProbationCopy copy, long now) {
        sentences.clear();
        crashes.clear();
        for (ToMember.Sentence each : copy.sentences())
            sentences.put(
                    each.node(),
                    new Sentence(now + each.fromNanos(), now + each.untilNanos(), each.doublings(), each.reason()));
        for (ToMember.Crashes each : copy.crashes())
            crashes.put(each.node(), new Crashes(each.count(), now + each.lastNanos()));
    }
}
