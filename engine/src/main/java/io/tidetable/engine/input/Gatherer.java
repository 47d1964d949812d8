package io.tidetable.engine.input;

import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.Combiner;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.shuffle.Runs;
import io.tidetable.engine.shuffle.StreamOrder;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import java.util.List;

/**
 * Makes a partition's input for one round from its runs: the ordered records (R4), then one merged record for each key
 * of each combining stage.
 */
public final class Gatherer {
    /**
     * @param packed records that are each a stage's id as a varint, and all its packed fields
     * @param merged the records that follow those, as entries of a {@link RecordStore}
     */
    public record Input(Buffer packed, Longs merged) {
        private static final Longs NONE = new Longs();

        public Input(Buffer packed) {
            this(packed, NONE);
        }
    }

    private final Combiner combiner;
    private final List<Plan.Stage> combining;

    private final DeadLetters letters;
    private final Activity activity;
    private final HotKeys hotKeys;
    private final Buffer received = new Buffer();
    private final Input input = new Input(new Buffer(), new Longs());
    private final Warmer warmer = new Warmer(0);
    private final Longs order = new Longs();
    private final StreamOrder streamOrder;

    public Gatherer(Plan plan, StreamOrder streamOrder, DeadLetters letters, HotKeys hotKeys, Activity activity) {
        this.streamOrder = streamOrder;
        this.letters = letters;
        this.activity = activity;
        this.hotKeys = hotKeys;
        combiner = new Combiner(plan, activity, this::reject);
        combining =
                plan.stages().stream().filter(stage -> stage.merge() != null).toList();
    }

    /** The result is valid until the next call. */
    public Input gather(Runs runs, int round, int partition) {
        input.packed.truncate(0);
        input.merged.truncate(0);
        int ordered = Outbox.orderedBucket(partition);
        if (streamOrder.needed) streamOrder.gather(runs, round, ordered, input.packed);
        else runs.concatenate(ordered, input.packed, warmer);
        if (!runs.isEmpty(Outbox.partialBucket(partition))) merge(runs, Outbox.partialBucket(partition));
        return input;
    }

    private void merge(Runs runs, int bucket) {
        combiner.clear();
        received.truncate(0);
        runs.concatenate(bucket, received, warmer);
        combiner.mergePartials(received);
        for (Plan.Stage stage : combining) drain(stage);
    }

    private void drain(Plan.Stage stage) {
        RecordStore records = combiner.merged;
        order.truncate(0);
        for (int i = 0; i < records.size(); i++)
            if (RecordStore.stage(records.entry(i)) == stage.id())
                order.add(RecordStore.hash(records.entry(i)) << 32 | i);
        if (order.isEmpty()) return;
        // The order of arrival depends on placement, and would show in the order of what the stage emits.
        if (!stage.then().isEmpty()) order.sort();
        long heaviest = records.entry((int) order.get(0));
        long total = 0;
        for (int i = 0; i < order.size(); i++) {
            long entry = records.entry((int) order.get(i));
            input.merged.add(entry);
            total += RecordStore.weight(entry);
            if (RecordStore.weight(entry) > RecordStore.weight(heaviest)) heaviest = entry;
        }
        Slots record = combiner.record(heaviest);
        hotKeys.count(stage.table(), total);
        hotKeys.offer(
                stage.table(), record.address(stage.key()), record.length(stage.key()), RecordStore.weight(heaviest));
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        activity.counts.of(stage).failedToCombine();
        input.packed.addSmall(Plan.DEAD_LETTER_STAGE);
        letters.of(stage, record, cause).encode(input.packed);
    }
}
