package io.tidetable.engine.shuffle;

import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.tuple.Merger;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;

/** Merges the records of a plan's combining stages by key, a batch at a time, so that its cache misses overlap. */
public final class Combiner {
    /** Told of a record that could not be merged. */
    @FunctionalInterface
    public interface Rejects {
        void reject(Plan.Stage stage, Slots record, Throwable cause);
    }

    private static final long ADDRESS = (1L << 48) - 1;

    private static final int CACHED_ENTRIES = 256;

    /** Records that wait for {@link #mergeStaged}, since the fold that emitted them may still throw. */
    public final RecordStore staged = new RecordStore();

    public final RecordStore merged = new RecordStore();

    private final Plan plan;
    private final Merger[] mergers;

    private final Rejects rejects;
    private final Activity activity;
    private final Warmer warmer = new Warmer(ProbeBatch.SIZE);

    /** Each slot holds 16 bits of a hash, and the address of an entry in {@link #merged}. */
    private final Buffer index = new Buffer();

    /** Of a batch of staged entries, those whose tag the index has, and the others. The warmer lists the entries that it found. */
    private final long[] known = new long[ProbeBatch.SIZE];

    private final long[] unknown = new long[ProbeBatch.SIZE];

    private long slots;
    private int mask;

    public Combiner(Plan plan, Activity activity, Rejects rejects) {
        this.plan = plan;
        this.activity = activity;
        this.rejects = rejects;
        resetIndex(64);

        mergers = new Merger[plan.stages().size()];
        for (Plan.Stage stage : plan.stages())
            if (stage.merge() != null)
                mergers[stage.id()] = new Merger(merged, stage.input(), stage.key(), stage.merge(), activity.heap);
    }

    /** Valid until the next call. */
    public Slots record(long entry) {
        return mergers[RecordStore.stage(entry)].from.point(RecordStore.slots(entry));
    }

    public void mergeStaged() {
        for (int from = 0; from < staged.size(); from += ProbeBatch.SIZE) {
            int count = Math.min(staged.size() - from, ProbeBatch.SIZE);
            int found = probe(staged.listed(from), staged.listed(from + count));
            mergeUnknown(mergeKnown(found, count - found));
        }
        staged.clear();
    }

    /** Merges partial results in the {@link Outbox}'s form. Their bytes must stay where they are until {@link #clear}. */
    public void mergePartials(Buffer partials) {
        long end = partials.end();
        int count = 0;
        for (long at = partials.start(); at < end; ) {
            activity.progressAt(count++);
            at = mergePartial(at, end);
        }
    }

    public void clear() {
        resetIndex(mask > 16 * merged.size() + 256 ? (mask + 1) / 2 : mask + 1);
        merged.clear();
    }

    /** An entry whose tag was another key's joins the unknown ones. Returns how many those are then. */
    private int mergeKnown(int count, int unknowns) {
        int left = unknowns;
        for (int i = 0; i < count; i++) {
            activity.progressAt(i);
            long entry = known[i];
            long sum = warmer.get(i);
            int stage = RecordStore.stage(entry);
            Merger merger = mergers[stage];
            merger.from.point(RecordStore.slots(entry));
            if (isOf(sum, stage, merger)) merge(merger, stage, sum, RecordStore.weight(entry));
            else unknown[left++] = entry;
        }
        return left;
    }

    private void mergeUnknown(int count) {
        for (int i = 0; i < count; i++) {
            activity.progressAt(i);
            long entry = unknown[i];
            long hash = RecordStore.hash(entry);
            long weight = RecordStore.weight(entry);
            int stage = RecordStore.stage(entry);
            Merger merger = mergers[stage];
            merger.from.point(RecordStore.slots(entry));
            long vacant = mergeByHash(merger, stage, hash, weight);
            if (vacant == 0) continue;
            merged.add(stage, merger.from, hash, weight);
            index(vacant, hash);
        }
    }

    /** Returns where the next partial result starts. */
    private long mergePartial(long at, long end) {
        long weight = Varints.getSmall(at);
        long tag = Varints.afterSmall(at);
        int stage = (int) Varints.getSmall(tag);
        Merger merger = mergers[stage];
        long after = merger.from.home().decode(Varints.afterSmall(tag), end);
        long hash = merger.from.hash(merger.key);
        long vacant = mergeByHash(merger, stage, hash, weight);
        if (vacant == 0) return after;
        merged.addSlots(stage, merger.from, hash, weight);
        index(vacant, hash);
        return after;
    }

    /** Merges the record that the merger shows, and returns 0. If its key is new, returns the index's slot for it instead. */
    private long mergeByHash(Merger merger, int stage, long hash, long weight) {
        for (int probe = (int) hash; ; probe++) {
            long found = Memory.getLong(slot(probe));
            if (found == 0) return slot(probe);
            long sum = found & ADDRESS;
            if (found != (tag(hash) | sum) || !isOf(sum, stage, merger)) continue;
            merge(merger, stage, sum, weight);
            return 0;
        }
    }

    /** Whether a merged entry is of that stage, has the key of the record that the merger shows, and has room for that. */
    private static boolean isOf(long sum, int stage, Merger merger) {
        return RecordStore.stage(sum) == stage
                && Slots.haveSameRun(merger.from.slots() + merger.key, RecordStore.slots(sum) + merger.key)
                && merger.fits(sum);
    }

    private void merge(Merger merger, int stage, long sum, long weight) {
        activity.at(stage, merger.from, merger.key);
        try {
            merger.mergeInto(sum, weight);
        } catch (Throwable e) {
            Throwable failure = activity.heap.failureAfterTurn(e, () -> merger.mergeInto(sum, weight));
            if (failure != null) rejects.reject(plan.stages().get(stage), merger.from, failure);
        }
    }

    private void index(long vacant, long hash) {
        Memory.putLong(vacant, tag(hash) | merged.lastEntry());
        if (merged.size() > mask / 2) grow();
    }

    /** Bits that neither a partition's number nor a slot's is likely to take. */
    private static long tag(long hash) {
        return hash >>> 24 << 48;
    }

    /**
     * Sorts some staged entries into {@link #known} and {@link #unknown}, fetches the merged entries of the former, and returns their
     * number. Each kind then has a loop of its own, since the processor could not predict which comes next. For the same reason it
     * looks only at the first two slots for each.
     */
    private int probe(long first, long end) {
        boolean cold = merged.size() > CACHED_ENTRIES;
        if (cold) {
            for (long at = first; at != end; at += Long.BYTES)
                warmer.add(slot((int) RecordStore.hash(Memory.getLong(at))), 3 * Long.BYTES);
            warmer.load();
        }
        int found = 0;
        int missed = 0;
        for (long at = first; at != end; at += Long.BYTES) {
            long entry = Memory.getLong(at);
            long hash = RecordStore.hash(entry);
            long home = ifTagged(Memory.getLong(slot((int) hash)), hash);
            long sum = home | (ifTagged(Memory.getLong(slot((int) hash + 1)), hash) & ((home - 1) >> 63));
            known[found] = unknown[missed] = entry;
            warmer.set(found, sum);
            int hit = (int) (-sum >>> 63);
            found += hit;
            missed += 1 - hit;
        }
        if (cold) warmer.load(found, (int) (merged.bytes() / merged.size()) + Long.BYTES);
        return found;
    }

    /** The address in a slot's word if the word has the hash's tag, or else 0. */
    private static long ifTagged(long word, long hash) {
        long untagged = word ^ tag(hash);
        return untagged & (((untagged >>> 48) - 1) >> 63);
    }

    private long slot(int probe) {
        return slots + (long) (probe & mask) * Long.BYTES;
    }

    private void resetIndex(int count) {
        mask = count - 1;
        slots = index.reserve(count * Long.BYTES);
        Memory.zero(slots, count * Long.BYTES);
    }

    private void grow() {
        resetIndex(2 * (mask + 1));
        for (int i = 0; i < merged.size(); i++) {
            long hash = RecordStore.hash(merged.entry(i));
            int probe = (int) hash;
            while (Memory.getLong(slot(probe)) != 0) probe++;
            Memory.putLong(slot(probe), tag(hash) | merged.entry(i));
        }
    }
}
