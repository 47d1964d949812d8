package io.tidetable.engine.shuffle;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.ProbeBatch;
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

    private record Views(Plan.Stage stage, int key, KeyedFlow.Merge merge, Slots into, Slots from) {}

    /** Records that wait for {@link #mergeStaged}, since the fold that emitted them may still throw. */
    public final RecordStore staged = new RecordStore();

    public final RecordStore merged = new RecordStore();

    private final Views[] views;

    private final Rejects rejects;
    private final Activity activity;
    private final Warmer warmer = new Warmer(ProbeBatch.SIZE);

    /** Each slot holds 16 bits of a hash, and the address of an entry in {@link #merged}. */
    private final Buffer index = new Buffer();

    private final int[] probes = new int[ProbeBatch.SIZE];
    private long slots;
    private int mask;

    public Combiner(Plan plan, Activity activity, Rejects rejects) {
        this.activity = activity;
        this.rejects = rejects;
        resetIndex(64);

        views = new Views[plan.stages().size()];
        for (Plan.Stage stage : plan.stages())
            if (stage.merge() != null)
                views[stage.id()] = new Views(
                        stage, stage.key(), stage.merge(), new Slots(stage.input()), new Slots(stage.input()));
    }

    /** Valid until the next call. */
    public Slots record(long entry) {
        return views[RecordStore.stage(entry)].from.point(RecordStore.slots(entry));
    }

    public void mergeStaged() {
        for (int from = 0; from < staged.size(); from += ProbeBatch.SIZE) {
            int to = Math.min(staged.size(), from + ProbeBatch.SIZE);

            // Beforehand, since the probes would not outlast it.
            while (merged.size() + to - from > mask / 2) grow();
            probe(from, to);
            for (int i = from; i < to; i++) {
                activity.progressAt(i);
                merge(staged.entry(i), probes[i - from]);
            }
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

    private void merge(long entry, int probe) {
        long hash = RecordStore.hash(entry);
        long weight = RecordStore.weight(entry);
        int stage = RecordStore.stage(entry);
        Views of = views[stage];
        of.from.point(RecordStore.slots(entry));
        long vacant = merge(of, stage, hash, weight, probe);
        if (vacant == 0) return;
        merged.add(stage, of.from, hash, weight);
        index(vacant, hash);
    }

    /** Returns where the next partial result starts. */
    private long mergePartial(long at, long end) {
        long weight = Varints.getSmall(at);
        long tag = Varints.afterSmall(at);
        int stage = (int) Varints.getSmall(tag);
        Views of = views[stage];
        long after = of.from.home().decode(Varints.afterSmall(tag), end);
        long hash = of.from.hash(of.key);
        long vacant = merge(of, stage, hash, weight, (int) hash);
        if (vacant == 0) return after;
        merged.addSlots(stage, of.from, hash, weight);
        index(vacant, hash);
        return after;
    }

    /** Merges the record that {@code of.from} shows, and returns 0. If its key is new, returns the index's slot for it instead. */
    private long merge(Views of, int stage, long hash, long weight, int firstProbe) {
        Slots record = of.from;
        int probe = firstProbe;
        long found;
        while ((found = Memory.getLong(slot(probe))) != 0 && !holds(found, hash, stage, record, of.key)) probe++;
        if (found == 0) return slot(probe);
        activity.at(stage, record, of.key);
        try {
            merged.merge(found & ADDRESS, of.into, record, weight, of.merge, of.key);
        } catch (Throwable e) {
            rejects.reject(of.stage, record, e);
        }
        return 0;
    }

    private static boolean holds(long found, long hash, int stage, Slots record, int key) {
        long entry = found & ADDRESS;
        return found == (tag(hash) | entry)
                && RecordStore.stage(entry) == stage
                && record.hasRun(key, RecordStore.slots(entry));
    }

    private void index(long vacant, long hash) {
        Memory.putLong(vacant, tag(hash) | merged.lastEntry());
        if (merged.size() > mask / 2) grow();
    }

    /** Bits that neither a partition's number nor a slot's is likely to take. */
    private static long tag(long hash) {
        return hash >>> 24 << 48;
    }

    /** Finds for each staged record the first slot that is empty or has its tag, and fetches the entries there. */
    private void probe(int from, int to) {
        boolean cold = merged.size() > CACHED_ENTRIES;
        for (int i = from; cold && i < to; i++)
            warmer.add(slot((int) RecordStore.hash(staged.entry(i))), 3 * Long.BYTES);
        warmer.load();
        int found = 0;
        for (int i = from; i < to; i++) {
            long hash = RecordStore.hash(staged.entry(i));
            int probe = (int) hash;
            long guess = Memory.getLong(slot(probe));
            while (isOfAnotherTag(guess, hash)) guess = Memory.getLong(slot(++probe));
            probes[i - from] = probe;
            warmer.set(found, guess & ADDRESS);
            found += (int) (-(guess & ADDRESS) >>> 63);
        }
        if (cold) warmer.load(found, (int) (merged.bytes() / merged.size()) + Long.BYTES);
    }

    /** With no branch on whether the slot is empty, which the processor could not predict. */
    private static boolean isOfAnotherTag(long found, long hash) {
        return (-(found & ADDRESS) & -((found ^ tag(hash)) >>> 48)) < 0;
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
