package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Records;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.PackedReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a partition's input for one round from its runs: the ordered records (R4), then one merged record for each key
 * of each combining stage. Each is a stage's id as a varint, and all its packed fields. Lineage stores this form.
 */
final class Gatherer {
    private static final byte[] NOTHING = {};

    private final Combiner[] combiners;
    private final @Nullable Combiner[] combinerOfStage;
    private final Slots[] partials;
    private final DeadLetters letters;
    private final HotKeys hotKeys;
    private final Bytes merged = new Bytes();
    private final Longs order = new Longs();
    private final Longs places = new Longs();
    private final Combiner.Rejects rejects = this::reject;

    Gatherer(Plan plan, DeadLetters letters, HotKeys hotKeys, Activity activity) {
        this.letters = letters;
        this.hotKeys = hotKeys;
        combiners = Combiner.of(plan, activity);
        combinerOfStage = new Combiner[plan.stages().size()];
        for (Combiner combiner : combiners) combinerOfStage[combiner.stage.id()] = combiner;
        partials = plan.stages().stream().map(stage -> new Slots(stage.input())).toArray(Slots[]::new);
    }

    byte[] gather(Inbox inbox, int round, Inbox.Runs ordered, Inbox.Runs partial) {
        if (ordered.count() + partial.count() == 0) return NOTHING;
        merged.truncate(0);
        for (int run = 0; run < partial.count(); run++)
            merge(inbox.block(partial.block(run)), partial.from(run), partial.end(run));
        for (Combiner combiner : combiners) if (combiner.merged.size() > 0) drain(combiner);
        byte[] input = round == 0 ? concatenate(inbox, ordered) : sortBySender(inbox, ordered);
        System.arraycopy(merged.array(), 0, input, input.length - merged.size(), merged.size());
        return input;
    }

    private byte[] concatenate(Inbox inbox, Inbox.Runs runs) {
        byte[] input = new byte[runs.bytes() + merged.size()];
        for (int run = 0, at = 0; run < runs.count(); at += runs.end(run) - runs.from(run), run++)
            System.arraycopy(inbox.block(runs.block(run)), runs.from(run), input, at, runs.end(run) - runs.from(run));
        return input;
    }

    private byte[] sortBySender(Inbox inbox, Inbox.Runs runs) {
        order.truncate(0);
        places.truncate(0);
        for (int run = 0; run < runs.count(); run++) {
            byte[] block = inbox.block(runs.block(run));
            for (int at = runs.from(run);
                    at < runs.end(run);
                    at += Outbox.SENDER_BYTES + Bytes.getInt(block, at + Integer.BYTES)) {
                order.add((long) Bytes.getInt(block, at) << 32 | places.size());
                places.add((long) runs.block(run) << 32 | at);
            }
        }
        order.sort();
        byte[] input = new byte[runs.bytes() - order.size() * Outbox.SENDER_BYTES + merged.size()];
        for (int i = 0, to = 0; i < order.size(); i++) {
            long place = places.get((int) order.get(i));
            byte[] block = inbox.block((int) (place >>> 32));
            int length = Bytes.getInt(block, (int) place + Integer.BYTES);
            System.arraycopy(block, (int) place + Outbox.SENDER_BYTES, input, to, length);
            to += length;
        }
        return input;
    }

    private void merge(byte[] block, int from, int end) {
        while (from < end) {
            PackedReader in = new PackedReader(block, from, end);
            long weight = in.varint();
            int stage = (int) in.varint();
            Combiner combiner = Objects.requireNonNull(combinerOfStage[stage]);
            Slots record = partials[stage];
            from = record.decode(block, in.position(), end);
            combiner.add(record, record.keyHash(combiner.stage.key()), weight, rejects);
        }
    }

    private void drain(Combiner combiner) {
        Plan.Stage stage = combiner.stage;
        RecordStore records = combiner.merged;
        order.truncate(0);
        for (int i = 0; i < records.size(); i++) order.add(records.hash(i) << 32 | i);
        // The order of arrival depends on placement, and would show in the order of what the stage emits.
        if (!stage.then().isEmpty()) order.sort();
        int heaviest = 0;
        for (int i = 0; i < order.size(); i++) {
            add(stage.id(), records.get((int) order.get(i)));
            hotKeys.count(stage.table(), records.weight(i));
            if (records.weight(i) > records.weight(heaviest)) heaviest = i;
        }
        Slots record = records.get(heaviest);
        hotKeys.offer(
                stage.table(),
                record.array(stage.key()),
                record.offset(stage.key()),
                record.length(stage.key()),
                records.weight(heaviest));
        combiner.clear();
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        add(Plan.DEAD_LETTER_STAGE, letters.of(stage, record, cause));
    }

    private void add(int stage, Slots record) {
        merged.addVarint(stage);
        Records.encode(record, merged);
    }
}
