package io.tidetable.engine.flow;

import io.tidetable.api.Flow;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.engine.buffer.EventTimeBufferPages;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.StackRoom;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.shuffle.Combiner;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.shuffle.SpilledOutput;
import io.tidetable.engine.shuffle.StreamOrder;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The sending side of one thread: takes records for stages, undoes those of a failed record, and combines what it can. */
public final class Shuffle {
    /** Past this a combiner would spill out of the caches, and its partial results are sent. */
    private static final long MAX_COMBINED_BYTES = 12 << 20;

    /** A record that makes more could not be sent to another node, however small its epoch. */
    private static final long MAX_BYTES_OF_A_RECORD = ShuffleBudget.ORIGIN_BYTES;

    private static final long MAX_EMITS_OF_A_RECORD = 250_000_000;

    /** A record that has made more is large: its output may spill, or end its read task, before the job has finished with it. */
    private static final int LARGE_RECORD_BYTES = 256 << 10;

    private static final int SPILL_FRAMES = 2048;

    /** Ranks count a thread's records in an int. */
    private static final int MAX_SPILLED_RECORDS = 1 << 30;

    public final StreamProgress progress;
    public final Outbox outbox;
    public final StreamOrder order;

    private final Plan plan;
    private final int partitions;
    private final DeadLetters letters;
    private final Combiner combiner;
    private final RecordStore staged;
    private final Activity activity;
    private final SpilledOutput spilledSinceMark;
    private final Buffer dropped = new Buffer();
    private BooleanSupplier readTaskStops = () -> false;

    /** The records sent since the mark: | ordered: 32 | staged: 32 |. */
    private long sent;

    /** The job's calls of {@code emit} since the mark. */
    private long emits;

    private int nextRound;

    /** That of the origin in hand. */
    public Origins.Treatment treatment = Origins.Treatment.RUN;

    /** Set while the record in hand stems from a resent letter. */
    public ResentFold.@Nullable Origin resent;

    private final Twins twins;
    private boolean spillsAtMark;
    private long spilledBytes;

    private RoundBudget budget = RoundBudget.unlimited();

    /** The changes that have been noted and not sent on yet. */
    private long notedBytes;

    /** What {@link #bytes} gives, and the size at which the budget must next be told. */
    private long madeBytes;

    private long dueBytes;

    /** What the budget has been told of. */
    private long reportedBytes;

    /** What there was at the mark, less what has been spilled or dropped since. So {@code madeBytes} exceeds it by all that the record has made. */
    private long markedBytes;

    public Shuffle(Plan plan, int partitions, DeadLetters letters, Activity activity, StreamProgress progress) {
        this.plan = plan;
        this.partitions = partitions;
        this.letters = letters;
        order = new StreamOrder(plan);
        twins = new Twins(plan);
        outbox = new Outbox(plan, partitions, order);
        combiner = new Combiner(plan, activity, this::reject);
        staged = combiner.staged;
        spilledSinceMark = new SpilledOutput(plan.version());
        this.activity = activity;
        this.progress = progress;
    }

    /** Counts all that is made up to the next {@link #seal} against that budget. */
    public void spend(RoundBudget round) {
        budget = round;
        dueBytes = 0;
    }

    public boolean overflowed() {
        return budget.overflowed();
    }

    public RoundBudget budget() {
        return budget;
    }

    /** Counts changes that wait to be sent on. A negative size takes them off again. */
    public void noted(long bytes) {
        notedBytes += bytes;
        dueBytes -= Math.abs(bytes);
        if (madeBytes >= dueBytes) report();
    }

    /** Tells the budget what this thread has made, and returns whether the round may make more. */
    private boolean report() {
        activity.progress();
        long all = spilledBytes + spilledSinceMark.bytes() + madeBytes + notedBytes;
        if (all != reportedBytes) budget.add(all - reportedBytes);
        reportedBytes = all;
        boolean hasRoom = !budget.overflowed();
        dueBytes = hasRoom ? madeBytes + budget.reportBytes : 0;
        spillsAtMark = budget.spills() && madeBytes >= budget.partBytes;
        return hasRoom;
    }

    public void sendFromReadTask() {
        order.startReading();
        nextRound = 0;
    }

    /** Up to the next {@link #seal}, drops the output of a large record once the test says that the task's blocks will not be used. */
    public void stopIf(BooleanSupplier stops) {
        readTaskStops = stops;
    }

    public void sendFrom(int partition, int nextRound) {
        order.startFolding(partition);
        this.nextRound = nextRound;
    }

    /** Takes a record through steps that no fold calls, after a {@link #mark}. The caller rolls back if this returns a failure. */
    public @Nullable Throwable attempt(Pipe.Branch steps, Slots record) {
        int times = progress.count();
        try {
            steps.accept(record);
            activity.heap.failIfRefused();
            return null;
        } catch (Throwable e) {
            return activity.heap.failureAfterTurn(e, () -> {
                rollBack();
                mark();
                progress.keepFirst(times);
                steps.accept(record);
            });
        }
    }

    /** For what the job's functions make. Their callers turn an exception into a dead letter. */
    void emit(Plan.Stage stage, Slots record) {
        if (treatment == Origins.Treatment.GIVE_UP) throw givenUp();
        if ((isRecordLarge() && !makeRoomInsideRecord()) || treatment == Origins.Treatment.MUTE) drop(record);
        else if (resent == null) send(stage, record);
        else twins.send(stage, record, resent, this);
    }

    /** Call for each record that the job emits. A later step may drop it, and a loop without end must still reach a limit. */
    public void countEmit() {
        if (++emits > MAX_EMITS_OF_A_RECORD) throw tooManyEmits();
    }

    private static RecordFailedError tooManyEmits() {
        return new RecordFailedError(
                "one record may emit at most " + MAX_EMITS_OF_A_RECORD + " records, even if later steps drop them");
    }

    private boolean isRecordLarge() {
        return madeBytes - markedBytes > LARGE_RECORD_BYTES;
    }

    /** Returns whether the record's further output is wanted. */
    private boolean makeRoomInsideRecord() {
        long recordBytes = madeBytes - markedBytes;
        if (recordBytes > MAX_BYTES_OF_A_RECORD)
            throw new RecordFailedError(
                    "one record may make at most " + (MAX_BYTES_OF_A_RECORD >> 20) + " MiB of records");
        if (spillsAtMark) {
            StackRoom.require(SPILL_FRAMES);
            spillSinceMark();
            spill();
            markedBytes = madeBytes - recordBytes;
        }
        return !readTaskStops.getAsBoolean();
    }

    /** The staged records go unmerged, since a merge could not be undone. */
    private void spillSinceMark() {
        for (int i = staged.size() - (int) sent; i < staged.size(); i++) {
            addPartial(staged.entry(i));
            sent += 1L << 32;
        }
        staged.dropLast((int) sent);
        sent &= -1L << 32;
        spilledSinceMark.takeLast(outbox, (int) (sent >>> 32), budget);
        outbox.earlierRecords += (int) (sent >>> 32);
        sent = 0;
    }

    /** A dropped record counts too, or a loop without end would never reach the limit. */
    private void drop(Slots record) {
        dropped.truncate(0);
        record.encode(dropped);
        markedBytes -= 1 + dropped.size();
    }

    public void send(Plan.Stage stage, Slots record) {
        int key = stage.key();
        if (!admits(stage, record.length(key))) {
            drop(record);
            return;
        }
        long hash = record.hash(key);
        if (combines(stage)) {
            madeBytes += staged.add(stage.id(), record, hash, 1);
            sent++;
            return;
        }
        int partition =
                stage.fold() == null ? importedPartition(stage, record, hash) : Partitioning.ofHash(hash, partitions);
        madeBytes += outbox.addOrdered(partition, stage.id(), record);
        sent += 1L << 32;
    }

    /** A branch that maps each record for a combining stage, straight into the combiner. */
    Pipe.Branch mapping(Flow.Mapper mapper, Shape to, Plan.Stage stage, Pipe.Branch otherwise) {
        Slots drafter = staged.drafter(to);
        return record -> {
            if (stage.round() == nextRound
                    && treatment == Origins.Treatment.RUN
                    && resent == null
                    && madeBytes < dueBytes
                    && !isRecordLarge()) map(mapper, record, stage, drafter);
            else otherwise.accept(record);
        };
    }

    private void map(Flow.Mapper mapper, Slots record, Plan.Stage stage, Slots drafter) {
        long before = staged.bytes();
        mapper.map(record, staged.draft(drafter));
        if (!admits(stage, drafter.length(stage.key()))) return;
        staged.addDraft(stage.id(), drafter, drafter.hash(stage.key()));
        madeBytes += staged.bytes() - before;
        sent++;
    }

    /** The ordered stage to which those steps only send each record. */
    public Optional<Plan.Stage> soleStage(List<Step> steps) {
        if (steps.size() != 1 || !(steps.getFirst() instanceof Step.Send(int id))) return Optional.empty();
        return Optional.of(plan.stages().get(id)).filter(stage -> stage.merge() == null && stage.fold() != null);
    }

    /** As {@link Outbox#addEvents}, in a read task, for a source that has a {@link #soleStage}. */
    public long sendEvents(Plan.Stage stage, Slots event, int header, long from, long stop, long end) {
        long reached = outbox.addEvents(event, stage.id(), stage.key(), header, from, stop, end);
        recount();
        if (madeBytes >= dueBytes) report();
        mark();
        return reached;
    }

    /** For a record that does not go to the partition of its key's hash. */
    public void sendTo(int partition, Plan.Stage stage, Slots record) {
        madeBytes += outbox.addOrdered(partition, stage.id(), record);
    }

    public void sendLetter(int partition, Slots letter) {
        madeBytes += outbox.addOrdered(partition, Plan.DEAD_LETTER_STAGE, letter);
    }

    /** A record for a later round, from a retry or a union, is passed along unmerged until then. */
    private boolean combines(Plan.Stage stage) {
        return stage.merge() != null && stage.round() == nextRound;
    }

    /** Returns false if the round has overflowed, and so drops the record. */
    private boolean admits(Plan.Stage stage, int keyLength) {
        if (keyLength == 0 || keyLength > Limits.KEY_BYTES) throw badKey(stage, keyLength);
        return madeBytes < dueBytes || report();
    }

    private static IllegalArgumentException badKey(Plan.Stage stage, int length) {
        return new IllegalArgumentException(
                "stage '" + stage.name() + "' needs a key of 1 to " + Limits.KEY_BYTES + " bytes, not " + length);
    }

    private static RecordFailedError givenUp() {
        return new RecordFailedError("one update or timer may make at most " + (ShuffleBudget.ORIGIN_BYTES >> 20)
                + " MiB of records in one round, here or in later stages, and only what the nodes have room for");
    }

    /** About the size of all that has been sent since the last {@link #seal}. */
    public long bytes() {
        return madeBytes;
    }

    /** Call when records have been dropped, merged or packed. */
    private void recount() {
        madeBytes = outbox.bytes() + staged.bytes() + combiner.merged.bytes();
    }

    /** Starts a record, whose output {@link #rollBack} can drop. */
    public void mark() {
        if (spilledSinceMark.bytes() != 0) keepSpilled();
        if (spillsAtMark) spill();
        sent = 0;
        emits = 0;
        markedBytes = madeBytes;
    }

    private void keepSpilled() {
        spilledBytes += spilledSinceMark.bytes();
        spilledSinceMark.commit(budget);
    }

    /** Whether so much has been sent that the next {@link #mark} will spill it. */
    public boolean wantsMark() {
        return spillsAtMark;
    }

    public void rollBack() {
        outbox.dropLast((int) (sent >>> 32));
        staged.dropLast((int) sent);
        spilledSinceMark.drop();
        recount();
    }

    /** Between records, every few hundred. Returns the nanoseconds that it took. */
    public long combine() {
        if (staged.bytes() == 0) return 0;
        long start = activity.progress();
        combiner.mergeStaged();
        if (combiner.merged.bytes() > MAX_COMBINED_BYTES) flush();
        recount();
        return System.nanoTime() - start;
    }

    public List<byte[]> seal(Routing routing) {
        keepSpilled();
        combiner.mergeStaged();
        flush();
        recount();
        report();
        if (budget.spills()) spill();
        List<byte[]> segments = List.of();
        if (budget.overflowed()) outbox.clear();
        else segments = outbox.seal(plan.version(), routing);
        endRound();
        return segments;
    }

    /** Writes all that this thread holds to the disk, as a segment for each node. */
    private void spill() {
        combiner.mergeStaged();
        flush();
        spilledBytes += outbox.bytes();
        if (outbox.earlierRecords > MAX_SPILLED_RECORDS) budget.exceed();
        else outbox.earlierRecords += outbox.records();
        List<byte[]> segments = budget.overflowed() ? List.of() : outbox.seal(plan.version(), budget.routing);
        for (int node = 0; node < segments.size(); node++)
            if (segments.get(node).length > 0) budget.hold(node, budget.spill(segments.get(node)));
        outbox.clear();
        recount();
        spillsAtMark = false;
        dueBytes = 0;
    }

    /** In place of {@link #seal} after the last round, which sends nothing. */
    public void endRound() {
        budget = RoundBudget.unlimited();
        readTaskStops = () -> false;
        notedBytes = 0;
        spilledBytes = 0;
        spillsAtMark = false;
        outbox.earlierRecords = 0;
        reportedBytes = 0;
        dueBytes = 0;
        recount();
    }

    private void flush() {
        RecordStore merged = combiner.merged;
        if (merged.size() == 0) return;
        for (int i = 0; i < merged.size(); i++) addPartial(merged.entry(i));
        combiner.clear();
    }

    private void addPartial(long entry) {
        outbox.addPartial(
                Partitioning.ofHash(RecordStore.hash(entry), partitions),
                RecordStore.stage(entry),
                combiner.record(entry),
                RecordStore.weight(entry));
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        activity.counts.of(stage).failedToCombine();
        int partition = Partitioning.ofHash(record.hash(stage.key()), partitions);
        sendLetter(partition, letters.of(stage, record, cause));
    }

    /** Dead letters and pages of waiting records have keys that name their partition. */
    private int importedPartition(Plan.Stage stage, Slots record, long hash) {
        int table = stage.table();
        if (table != 0 && !plan.isHeld(table)) return Partitioning.ofHash(hash, partitions);
        byte[] key = Memory.read(record.address(stage.key()), record.length(stage.key()));
        return table == 0 ? Partitioning.of(0, key, partitions) : EventTimeBufferPages.partitionOf(key, partitions);
    }
}
