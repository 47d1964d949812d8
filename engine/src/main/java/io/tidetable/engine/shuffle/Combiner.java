package io.tidetable.engine.shuffle;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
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

    private record Views(Plan.Stage stage, int key, KeyedFlow.Merge merge, Slots into, Slots from) {}

    /** Records that wait for {@link #mergeStaged}, since the fold that emitted them may still throw. */
    public final RecordStore staged = new RecordStore();

    public final RecordStore merged = new RecordStore();

    private final Views[] views;
    private final int leastEntryBytes;
    private final Rejects rejects;
    private final Activity activity;
    private final Warmer warmer = new Warmer(ProbeBatch.SIZE);

    /** Each slot holds 16 bits of a hash, and the address of an entry in {@link #merged}. */
    private final Buffer index = new Buffer();

    private int mask;

    public Combiner(Plan plan, Activity activity, Rejects rejects) {
        this.activity = activity;
        this.rejects = rejects;
        resetIndex(64);
        leastEntryBytes = plan.stages().stream()
                .filter(stage -> stage.merge() != null)
                .mapToInt(stage -> RecordStore.leastBytes(stage.input()))
                .min()
                .orElse(1);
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
            if (from > 0) activity.progress();
            if (merged.size() > ProbeBatch.SIZE * 4) warm(from, to);
            for (int i = from; i < to; i++) merge(staged.entry(i));
        }
        staged.clear();
    }

    public void clear() {
        resetIndex(mask > 16 * merged.size() + 256 ? (mask + 1) / 2 : mask + 1);
        merged.clear();
    }

    private void merge(long entry) {
        long hash = RecordStore.hash(entry);
        int stage = RecordStore.stage(entry);
        Views of = views[stage];
        Slots record = of.from.point(RecordStore.slots(entry));
        int key = of.key;
        int probe = (int) hash;
        for (long found; (found = Memory.getLong(slot(probe))) != 0; probe++) {
            long other = found & ADDRESS;
            if (found != (tag(hash) | other)
                    || RecordStore.stage(other) != stage
                    || !record.hasRun(key, RecordStore.slots(other))) continue;
            activity.at(stage, record, key);
            try {
                merged.merge(other, of.into, record, RecordStore.weight(entry), of.merge, key);
            } catch (Throwable e) {
                rejects.reject(of.stage, record, e);
            }
            return;
        }
        Memory.putLong(slot(probe), tag(hash) | merged.add(stage, record, hash, RecordStore.weight(entry)));
        if (merged.size() > mask / 2) grow();
    }

    /** Bits that neither a partition's number nor a slot's is likely to take. */
    private static long tag(long hash) {
        return hash >>> 24 << 48;
    }

    private void warm(int from, int to) {
        for (int i = from; i < to; i++) warmer.set(i - from, slot((int) RecordStore.hash(staged.entry(i))));
        warmer.load(to - from, 1);
        long spare = merged.entry(0);
        for (int i = from; i < to; i++) {
            long guess = Memory.getLong(warmer.get(i - from)) & ADDRESS;
            // Without a branch, whose wrong guesses would keep the misses apart.
            warmer.set(i - from, guess | (spare & ((guess - 1) >> 63)));
        }
        warmer.load(to - from, leastEntryBytes);
    }

    private long slot(int probe) {
        return index.start() + (long) (probe & mask) * Long.BYTES;
    }

    private void resetIndex(int slots) {
        mask = slots - 1;
        Memory.zero(index.reserve(slots * Long.BYTES), slots * Long.BYTES);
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
