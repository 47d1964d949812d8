package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.table.ProbeBatch;
import io.tidetable.engine.tuple.Records;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.PackedReader;

/** The next few dozen records of a partition's input, decoded and hashed, so that their rows can be fetched together. */
final class RecordBatch {
    final int[] tables = new int[ProbeBatch.SIZE];
    final long[] hashes = new long[ProbeBatch.SIZE];
    int size;

    private final Plan.Stage[] stages;
    private final Slots[] views;
    private final int width;
    private final long[] values;
    private final int[] stageIds = new int[ProbeBatch.SIZE];
    private final int[] starts = new int[ProbeBatch.SIZE + 1];
    private final HotKeys hotKeys;
    private byte[] input = {};

    // The input's busiest key so far, as far as a vote by batches can tell.
    private long leaderHash;
    private long leaderRecords;
    private int leaderStage;
    private long leaderKey;

    RecordBatch(Plan plan, HotKeys hotKeys) {
        this.hotKeys = hotKeys;
        stages = plan.stages().toArray(Plan.Stage[]::new);
        views = plan.stages().stream().map(stage -> new Slots(stage.input())).toArray(Slots[]::new);
        width = plan.stages().stream()
                .mapToInt(stage -> stage.input().width())
                .max()
                .orElseThrow();
        values = new long[ProbeBatch.SIZE * width];
    }

    void open(byte[] input) {
        this.input = input;
        starts[0] = 0;
        size = 0;
        leaderRecords = 0;
    }

    /** Moves on to the next records, and returns whether there are any. */
    boolean advance() {
        int at = starts[size];
        for (size = 0; size < ProbeBatch.SIZE && at < input.length; size++) {
            starts[size] = at;
            PackedReader in = new PackedReader(input, at, input.length);
            Plan.Stage stage = stages[(int) in.varint()];
            Slots record = views[stage.id()];
            record.point(values, size * width, input);
            at = Records.decode(record, in.position(), input.length);
            if (at < 0) throw new MalformedException("a record of a task's input is cut short");
            stageIds[size] = stage.id();
            tables[size] = stage.table();
            hashes[size] = stage.key() < 0 ? 0 : record.keyHash(stage.key());
        }
        starts[size] = at;
        return size > 0;
    }

    Plan.Stage stage(int index) {
        return stages[stageIds[index]];
    }

    Slots record(int index) {
        Slots record = views[stageIds[index]];
        record.point(values, index * width, input);
        return record;
    }

    /** Where that record starts in the input, or for {@link #size} where the last ends. */
    int start(int index) {
        return starts[index];
    }

    /** Counts the ordered records. A leader that is rare in this batch makes way for a key that is not. */
    void vote() {
        for (int i = 0; i < size; i++) if (stage(i).merge() == null) hotKeys.count(tables[i], 1);
        int matches = matches(leaderHash);
        leaderRecords += matches;
        int challenger = size / 2;
        Plan.Stage stage = stage(challenger);
        if (matches > size / 4 || stage.key() < 0 || hashes[challenger] == leaderHash) return;
        int challenge = matches(hashes[challenger]);
        if (challenge <= leaderRecords) return;
        leaderHash = hashes[challenger];
        leaderRecords = challenge;
        leaderStage = stage.id();
        leaderKey = record(challenger).number(stage.key());
    }

    void reportLeader() {
        if (leaderRecords > 0 && stages[leaderStage].key() >= 0)
            hotKeys.offer(stages[leaderStage].table(), input, (int) (leaderKey >>> 32), (int) leaderKey, leaderRecords);
        leaderHash = -1;
    }

    private int matches(long hash) {
        int matches = 0;
        for (int i = 0; i < size; i++) matches += hashes[i] == hash ? 1 : 0;
        return matches;
    }
}
