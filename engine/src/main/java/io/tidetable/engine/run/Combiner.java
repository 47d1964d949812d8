package io.tidetable.engine.run;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.table.ProbeBatch;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import java.util.Arrays;
import java.util.Objects;

/**
 * Merges one stage's records by key. A record is staged first, since the fold that emitted it may still throw, and
 * since probing for many at once overlaps their cache misses.
 */
final class Combiner {
    /** Told of a record that could not be merged. */
    @FunctionalInterface
    interface Rejects {
        void reject(Plan.Stage stage, Slots record, Throwable cause);
    }

    final Plan.Stage stage;
    final RecordStore staged;
    final RecordStore merged;

    private final KeyedFlow.Merge merge;
    private final Activity activity;
    private final long[] backup;
    private final int[] guesses = new int[ProbeBatch.SIZE];

    /** Each entry is a hash's low half, and an index into {@link #merged} plus one. */
    private long[] index = new long[64];

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    private Combiner(Plan.Stage stage, Activity activity) {
        this.stage = stage;
        this.merge = Objects.requireNonNull(stage.merge());
        this.activity = activity;
        staged = new RecordStore(stage.input());
        merged = new RecordStore(stage.input());
        backup = new long[stage.input().width()];
    }

    /** One for each of the plan's combining stages. */
    static Combiner[] of(Plan plan, Activity activity) {
        return plan.stages().stream()
                .filter(stage -> stage.merge() != null)
                .map(stage -> new Combiner(stage, activity))
                .toArray(Combiner[]::new);
    }

    void mergeStaged(Rejects rejects) {
        for (int from = 0; from < staged.size(); from += ProbeBatch.SIZE) {
            int to = Math.min(staged.size(), from + ProbeBatch.SIZE);
            activity.progress();
            warm(from, to);
            for (int i = from; i < to; i++) add(staged.get(i), staged.hash(i), staged.weight(i), rejects);
        }
        staged.truncate(0);
    }

    void add(Slots record, long hash, long weight, Rejects rejects) {
        int probe = (int) hash;
        for (long entry; (entry = index[probe & index.length - 1]) != 0; probe++) {
            if ((int) (entry >>> 32) != (int) hash
                    || !merged.get((int) entry - 1).sameRun(record, stage.key())) continue;
            activity.at(stage, record);
            try {
                merged.merge((int) entry - 1, record, weight, merge, stage.key(), backup);
            } catch (Throwable e) {
                rejects.reject(stage, record, e);
            }
            return;
        }
        merged.add(record, hash, weight);
        index[probe & index.length - 1] = hash << 32 | merged.size();
        if (merged.size() > index.length / 2) grow();
    }

    void clear() {
        if (index.length > 16 * merged.size() + 256) index = new long[index.length / 2];
        else Arrays.fill(index, 0);
        merged.truncate(0);
    }

    private void warm(int from, int to) {
        if (merged.size() == 0) return;
        long sum = 0;
        for (int i = from; i < to; i++)
            guesses[i - from] = Math.max(0, (int) index[(int) staged.hash(i) & index.length - 1] - 1);
        for (int i = 0; i < to - from; i++) sum += merged.touch(guesses[i]);
        for (int i = 0; i < to - from; i++) sum += merged.touchRun(guesses[i], stage.key());
        sink += sum;
    }

    private void grow() {
        long[] old = index;
        index = new long[2 * old.length];
        for (long entry : old) {
            if (entry == 0) continue;
            int probe = (int) (entry >>> 32);
            while (index[probe & index.length - 1] != 0) probe++;
            index[probe & index.length - 1] = entry;
        }
    }
}
