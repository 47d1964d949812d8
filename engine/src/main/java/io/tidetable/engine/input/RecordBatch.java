package io.tidetable.engine.input;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Space;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Models;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.tuple.Columns;
import io.tidetable.engine.tuple.FieldLoop;
import io.tidetable.engine.tuple.Model;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The next few hundred records of a partition's input, decoded and hashed, so that their rows can be fetched together. */
public final class RecordBatch {
    public final ProbeBatch probes = new ProbeBatch();

    public int size;

    /** Whether the records are for more than one table. */
    public boolean mixed;

    private final Plan.Stage[] stages;
    private final Slots[] views;

    /** By stage, the last model that the input has had. */
    private final @Nullable Model[] models;

    private final MemorySegment slots;

    // For each record that starts a run of one stage's, that stage, where the run ends, and where its slots lie.
    private final int[] runStages = new int[ProbeBatch.SIZE];
    private final int[] runEnds = new int[ProbeBatch.SIZE];

    private final long[] runSlots = new long[ProbeBatch.SIZE + 1];
    private final HotKeys hotKeys;
    /** For the runs of bytes that the input holds in two parts. */
    private final Space joined = new Space();

    private long at;
    private long end;

    /** Null while the records are not in columns. */
    private Columns.@Nullable Form columns;

    private Gatherer.@Nullable Input input;
    private Longs merged = new Longs();
    private int nextMerged;

    // The input's busiest key so far, as far as a vote by batches can tell.
    private long leaderHash;
    private long leaderRecords;
    private int leaderTable;
    private final Buffer leaderKey = new Buffer();

    public RecordBatch(Plan plan, HotKeys hotKeys) {
        this.hotKeys = hotKeys;
        stages = plan.stages().toArray(Plan.Stage[]::new);
        views = plan.stages().stream().map(stage -> new Slots(stage.input())).toArray(Slots[]::new);
        models = new Model[stages.length];
        int slotBytes = plan.stages().stream()
                .mapToInt(stage -> stage.input().slotBytes())
                .max()
                .orElseThrow();
        slots = Memory.allocate((long) ProbeBatch.SIZE * slotBytes);
        runSlots[0] = slots.address();
    }

    /** The input's packed records may also be a {@link RecordedInput}. It must stay as it is meanwhile. */
    public void open(Gatherer.Input input) {
        this.input = input;
        leaderRecords = 0;
        startPart(input);
    }

    private void startPart(Gatherer.Input input) {
        Buffer records = input.packed();
        merged = input.merged();
        nextMerged = 0;
        columns = RecordedInput.formOf(records);
        at = records.start() + (columns != null ? RecordedInput.MARK_BYTES : 0);
        end = records.end();
    }

    /** Moves on to the next records, and returns whether there are any. */
    public boolean advance() {
        if (input != null && at >= end && nextMerged == merged.size()) {
            if (input.refill().getAsBoolean()) startPart(input);
            else input = null; // An idle thread must not keep a round's blocks.
        }
        mixed = false;
        joined.clear();
        for (size = 0; at < end && size + recordsAhead() <= ProbeBatch.SIZE; ) {
            int from = size;
            runStages[from] = Models.stageOf((int) Varints.getSmall(at), stages.length);
            size = columns != null ? readColumns(columns, from) : decodeRun(from);
            if (at > end) throw new MalformedException("a record of a task's input is cut short");
            hash(from, size);
            endRun(from);
        }
        while (size < ProbeBatch.SIZE && nextMerged < merged.size()) takeMerged();
        return size > 0;
    }

    /** Takes merged records for as long as they are of one stage. They have been decoded and hashed already. */
    private void takeMerged() {
        int from = size;
        int id = RecordStore.stage(merged.get(nextMerged));
        runStages[from] = id;
        int table = stage(from).table();
        int bytes = stage(from).input().slotBytes();
        for (; size < ProbeBatch.SIZE && nextMerged < merged.size(); size++, nextMerged++) {
            long entry = merged.get(nextMerged);
            if (RecordStore.stage(entry) != id) break;
            Memory.appendWords(RecordStore.slots(entry), slots(from, size), bytes);
            probes.set(size, table, RecordStore.hash(entry));
        }
        endRun(from);
    }

    private void endRun(int from) {
        runEnds[from] = size;
        runSlots[size] = slots(from, size);
        mixed |= stage(from).table() != stage(0).table();
    }

    /** How many records must be taken together next. */
    private int recordsAhead() {
        return columns != null ? Memory.getByte(Varints.afterSmall(at)) : 1;
    }

    /** The stage of the run that starts at that record. */
    public Plan.Stage stage(int from) {
        return stages[runStages[from]];
    }

    public int runEnd(int from) {
        return runEnds[from];
    }

    /** A flyweight for the stage's records. */
    public Slots view(Plan.Stage stage) {
        return views[stage.id()];
    }

    /** The slots of a record in the run that starts at {@code from}. Those of the next record follow them. */
    public long slots(int from, int index) {
        return runSlots[from] + (long) (index - from) * views[runStages[from]].slotBytes;
    }

    /** Counts the ordered records. A leader that is rare in this batch makes way for a key that is not. */
    public void vote() {
        int challenger = size / 2;
        int run = 0;
        for (int from = 0; from < size; from = runEnds[from]) {
            if (from <= challenger) run = from;
            if (stage(from).merge() == null) hotKeys.count(stage(from).table(), runEnds[from] - from);
        }
        Plan.Stage stage = stage(run);
        if (stage.key() < 0 || stage.merge() != null) return;
        long hash = ProbeBatch.hash(probes.probe(challenger));
        int matches = leaderRecords == 0 ? 0 : matches(leaderHash);
        leaderRecords += matches;
        if (matches > size / 4 || (leaderRecords > 0 && hash == leaderHash)) return;
        int challenge = matches(hash);
        if (challenge <= Math.max(1, leaderRecords)) return;
        Slots record = view(stage).point(slots(run, challenger));
        leaderHash = hash;
        leaderRecords = challenge;
        leaderTable = stage.table();
        leaderKey.truncate(0);
        leaderKey.add(record.address(stage.key()), record.length(stage.key()));
    }

    public void reportLeader() {
        if (leaderRecords > 0) hotKeys.offer(leaderTable, leaderKey.start(), leaderKey.size(), leaderRecords);
    }

    /** Decodes records for as long as they are of one stage, and returns the index after them. */
    private int decodeRun(int from) {
        int id = runStages[from];
        FieldLoop decoding = stage(from).input().decoding();
        int differencesTag = Models.differencesTag(id, stages.length);
        int modelTag = Models.modelTag(id, stages.length);
        if (models[id] == null && Varints.getSmall(at) == modelTag)
            models[id] = new Model(stage(from).input());
        Model model = models[id];
        if (model != null) model.startReading(joined, ProbeBatch.SIZE - from);
        long stride = views[id].slotBytes;
        long record = runSlots[from];
        long next = at;
        int index = from;
        while (index < ProbeBatch.SIZE && next < end) {
            long tag = Varints.getSmall(next);
            long fields = Varints.afterSmall(next);
            if (model != null && tag == differencesTag) {
                next = model.read(fields, record);
            } else if (tag == id) {
                next = decoding.run(fields, end, record);
            } else if (model != null && tag == modelTag) {
                next = model.decode(fields);
                continue;
            } else {
                break;
            }
            record += stride;
            index++;
        }
        if (model != null) model.endReading(joined);
        if (next == at) throw new MalformedException("a record of a task's input has an unknown tag");
        at = next;
        return index;
    }

    private int readColumns(Columns.Form form, int from) {
        int count = recordsAhead();
        at = Columns.read(
                form,
                stage(from).input(),
                Varints.afterSmall(at) + 1,
                runSlots[from],
                views[runStages[from]].slotBytes,
                count,
                joined);
        return from + count;
    }

    private void hash(int from, int to) {
        int key = stage(from).key();
        int table = stage(from).table();
        long stride = views[runStages[from]].slotBytes;
        long slot = runSlots[from] + key;
        for (long probe = probes.probe(from), last = probes.probe(to);
                probe != last;
                probe += ProbeBatch.PROBE_BYTES, slot += stride)
            ProbeBatch.aim(
                    probe, table, key < 0 ? 0 : KeyHash.of(Memory.getLong(slot + Slots.ADDRESS), Memory.getInt(slot)));
    }

    private int matches(long hash) {
        int matches = 0;
        for (long probe = probes.probe(0), end = probes.probe(size); probe != end; probe += ProbeBatch.PROBE_BYTES)
            if (ProbeBatch.hash(probe) == hash) matches++;
        return matches;
    }
}
