package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.table.ProbeBatch;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.MalformedException;
import java.lang.foreign.MemorySegment;

/** The next few dozen records of a partition's input, decoded and hashed, so that their rows can be fetched together. */
final class RecordBatch {
    final int[] tables = new int[ProbeBatch.SIZE];
    final long[] hashes = new long[ProbeBatch.SIZE];
    int size;

    private final Plan.Stage[] stages;
    private final Slots[] views;
    private final int slotBytes;
    private final MemorySegment slots;
    private final long firstSlots;
    private final int[] stageIds = new int[ProbeBatch.SIZE];
    private final int[] starts = new int[ProbeBatch.SIZE + 1];
    private final HotKeys hotKeys;
    private final Buffer input = new Buffer();

    // The input's busiest key so far, as far as a vote by batches can tell.
    private long leaderHash;
    private long leaderRecords;
    private int leaderStage;
    private long leaderKey;
    private int leaderKeyLength;

    RecordBatch(Plan plan, HotKeys hotKeys) {
        this.hotKeys = hotKeys;
        stages = plan.stages().toArray(Plan.Stage[]::new);
        views = plan.stages().stream().map(stage -> new Slots(stage.input())).toArray(Slots[]::new);
        slotBytes = plan.stages().stream()
                .mapToInt(stage -> stage.input().slotBytes())
                .max()
                .orElseThrow();
        slots = Memory.allocate((long) ProbeBatch.SIZE * slotBytes);
        firstSlots = slots.address();
    }

    void open(byte[] records) {
        input.fill(records, 0, records.length);
        starts[0] = 0;
        size = 0;
        leaderRecords = 0;
    }

    /** Moves on to the next records, and returns whether there are any. */
    boolean advance() {
        long at = input.start() + starts[size];
        for (size = 0; size < ProbeBatch.SIZE && at < input.end(); size++) at = decode(at, size);
        starts[size] = (int) (at - input.start());
        return size > 0;
    }

    Plan.Stage stage(int index) {
        return stages[stageIds[index]];
    }

    Slots record(int index) {
        return views[stageIds[index]].point(firstSlots + (long) index * slotBytes);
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
        leaderKey = record(challenger).address(stage.key());
        leaderKeyLength = record(challenger).length(stage.key());
    }

    void reportLeader() {
        if (leaderRecords > 0 && stages[leaderStage].key() >= 0)
            hotKeys.offer(stages[leaderStage].table(), leaderKey, leaderKeyLength, leaderRecords);
        leaderHash = -1;
    }

    /** Returns where the next record starts. */
    private long decode(long at, int index) {
        Plan.Stage stage = stages[(int) Varints.getSmall(at)];
        starts[index] = (int) (at - input.start());
        stageIds[index] = stage.id();
        tables[index] = stage.table();
        Slots record = record(index);
        long after = record.decode(Varints.afterSmall(at), input.end());
        if (after > input.end()) throw new MalformedException("a record of a task's input is cut short");
        hashes[index] = stage.key() < 0 ? 0 : record.hash(stage.key());
        return after;
    }

    private int matches(long hash) {
        int matches = 0;
        for (int i = 0; i < size; i++) matches += hashes[i] == hash ? 1 : 0;
        return matches;
    }
}
