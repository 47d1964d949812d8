package io.tidetable.engine.input;

import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.Combiner;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Inbox;
import io.tidetable.engine.shuffle.StreamOrder;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import java.util.List;

/**
 * Makes a partition's input for one round from its runs: the ordered records (R4), then one merged record for each key
 * of each combining stage. Each is a stage's id as a varint, and all its packed fields.
 */
public final class Gatherer {
    private final Combiner combiner;
    private final List<Plan.Stage> combining;
    private final Slots[] partials;
    private final int[] keys;
    private final DeadLetters letters;
    private final HotKeys hotKeys;
    private final Buffer received = new Buffer();
    private final Buffer input = new Buffer();
    private final Longs order = new Longs();
    private final StreamOrder streamOrder;

    public Gatherer(Plan plan, StreamOrder streamOrder, DeadLetters letters, HotKeys hotKeys, Activity activity) {
        this.streamOrder = streamOrder;
        this.letters = letters;
        this.hotKeys = hotKeys;
        combiner = new Combiner(plan, activity, this::reject);
        combining =
                plan.stages().stream().filter(stage -> stage.merge() != null).toList();
        partials = plan.stages().stream().map(stage -> new Slots(stage.input())).toArray(Slots[]::new);
        keys = plan.stages().stream().mapToInt(Plan.Stage::key).toArray();
    }

    /** The result is valid until the next call. */
    public Buffer gather(Inbox inbox, int round, Inbox.Runs ordered, Inbox.Runs partial) {
        input.truncate(0);
        if (streamOrder.needed) streamOrder.gather(inbox, round, ordered, input);
        else concatenate(inbox, ordered, input);
        if (partial.count() > 0) merge(inbox, partial);
        return input;
    }

    private static void concatenate(Inbox inbox, Inbox.Runs runs, Buffer out) {
        out.reserve(runs.bytes());
        for (int run = 0; run < runs.count(); run++)
            out.add(inbox.block(runs.block(run)), runs.from(run), runs.end(run) - runs.from(run));
    }

    private void merge(Inbox inbox, Inbox.Runs runs) {
        received.truncate(0);
        concatenate(inbox, runs, received);
        for (long at = received.start(); at < received.end(); ) {
            at = stage(at);
            if (combiner.staged.size() == ProbeBatch.SIZE) combiner.mergeStaged();
        }
        combiner.mergeStaged();
        for (Plan.Stage stage : combining) drain(stage);
        combiner.clear();
    }

    /** Returns where the next partial result starts. */
    private long stage(long at) {
        long weight = Varints.getSmall(at);
        long tag = Varints.afterSmall(at);
        int stage = (int) Varints.getSmall(tag);
        Slots record = partials[stage];
        long after = record.decode(Varints.afterSmall(tag), received.end());
        combiner.staged.add(stage, record, record.hash(keys[stage]), weight);
        return after;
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
            add(stage.id(), combiner.record(entry));
            total += RecordStore.weight(entry);
            if (RecordStore.weight(entry) > RecordStore.weight(heaviest)) heaviest = entry;
        }
        Slots record = combiner.record(heaviest);
        hotKeys.count(stage.table(), total);
        hotKeys.offer(
                stage.table(), record.address(stage.key()), record.length(stage.key()), RecordStore.weight(heaviest));
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        add(Plan.DEAD_LETTER_STAGE, letters.of(stage, record, cause));
    }

    private void add(int stage, Slots record) {
        input.addSmall(stage);
        record.encode(input);
    }
}
