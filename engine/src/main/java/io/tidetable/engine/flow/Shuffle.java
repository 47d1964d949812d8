package io.tidetable.engine.flow;

import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.engine.buffer.EventTimeBufferPages;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.Combiner;
import io.tidetable.engine.shuffle.Outbox;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.shuffle.StreamOrder;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import java.util.List;

/** The sending side of one thread: takes records for stages, undoes those of a failed record, and combines what it can. */
public final class Shuffle {
    /** Past this a combiner would spill out of the caches, and its partial results are sent. */
    private static final long MAX_COMBINED_BYTES = 12 << 20;

    /** A record that makes more could not be sent to another node, however small its epoch. */
    private static final long MAX_BYTES_OF_A_RECORD = ShuffleBudget.HIGHEST_BYTES;

    public final StreamProgress progress;
    public final Outbox outbox;
    public final StreamOrder order;

    private final Plan plan;
    private final int partitions;
    private final DeadLetters letters;
    private final Combiner combiner;
    private final RecordStore staged;
    private final Activity activity;

    /** The records sent since the mark: | ordered: 32 | staged: 32 |. */
    private long sent;

    private int nextRound;

    /** Whether the epoch's allowance leaves out the partition in hand, or gives its work up. */
    private boolean leftOut;

    private boolean givenUp;

    private RoundBudget budget = RoundBudget.unlimited();

    /** The changes that have been noted and not sent on yet. */
    private long notedBytes;

    /** What the budget has been told of, and what there was at the mark. */
    private long reportedBytes;

    private long markedBytes;

    public Shuffle(Plan plan, int partitions, DeadLetters letters, Activity activity, StreamProgress progress) {
        this.plan = plan;
        this.partitions = partitions;
        this.letters = letters;
        order = new StreamOrder(plan);
        outbox = new Outbox(partitions, order);
        combiner = new Combiner(plan, activity, this::reject);
        staged = combiner.staged;
        this.activity = activity;
        this.progress = progress;
    }

    /** Counts all that is made up to the next {@link #seal} against that budget. */
    public void spend(RoundBudget round) {
        budget = round;
    }

    public boolean overflowed() {
        return budget.overflowed();
    }

    /** Whether the epoch is to take no more updates that make changes. */
    public boolean hasEnoughChanges() {
        if (!budget.shuffleBudget.updatesOnly()) return false;
        report();
        return leftOut || budget.quotaSpent();
    }

    /** Counts changes that wait to be sent on. A negative size takes them off again. */
    public void noted(long bytes) {
        notedBytes += bytes;
        reportIfDue();
    }

    private void reportIfDue() {
        if (bytes() + notedBytes - reportedBytes >= budget.stepBytes) report();
    }

    /** Tells the budget what this thread has made. */
    void report() {
        long made = bytes() + notedBytes;
        if (made != reportedBytes) budget.add(made - reportedBytes);
        reportedBytes = made;
    }

    public void sendFromReadTask() {
        order.startReading();
        nextRound = 0;
        givenUp = false;
    }

    public void sendFrom(int partition, int nextRound) {
        order.startFolding(partition);
        this.nextRound = nextRound;
        ShuffleBudget.Scope scope = budget.shuffleBudget.scope();
        leftOut = !scope.includes(partition);
        givenUp = scope.givenUp() && !leftOut;
    }

    /** For what the job's functions make. Their callers turn an exception into a dead letter. */
    void emit(Plan.Stage stage, Slots record) {
        if (givenUp)
            throw new IllegalStateException("one update or timer may make at most "
                    + (ShuffleBudget.HIGHEST_BYTES >> 20) + " MiB of records in one round, here or in later stages");
        send(stage, record);
    }

    public void send(Plan.Stage stage, Slots record) {
        int key = stage.key();
        int length = record.length(key);
        if (length == 0 || length > Limits.KEY_BYTES)
            throw new IllegalArgumentException(
                    "stage '" + stage.name() + "' needs a key of 1 to " + Limits.KEY_BYTES + " bytes, not " + length);
        if (budget.overflowed()) return;
        reportIfDue();
        if (sent == 0) markedBytes = bytes();
        else if (bytes() - markedBytes > MAX_BYTES_OF_A_RECORD)
            throw new IllegalStateException(
                    "one record may make at most " + (MAX_BYTES_OF_A_RECORD >> 20) + " MiB of records");
        long hash = record.hash(key);
        // A record for a later round, from a retry or a union, is passed along unmerged until then.
        if (stage.merge() != null && stage.round() == nextRound) {
            staged.add(stage.id(), record, hash, 1);
            sent++;
            return;
        }
        int partition =
                stage.fold() == null ? importedPartition(stage, record, hash) : Partitioning.ofHash(hash, partitions);
        outbox.addOrdered(partition, stage.id(), record);
        sent += 1L << 32;
    }

    /** About the size of all that has been sent since the last {@link #seal}. */
    public long bytes() {
        return outbox.bytes() + staged.bytes() + combiner.merged.bytes();
    }

    /** Starts a record, whose output {@link #rollBack} can drop. */
    public void mark() {
        sent = 0;
    }

    public void rollBack() {
        outbox.dropLast((int) (sent >>> 32));
        staged.dropLast((int) sent);
    }

    /** Between records, every few dozen. Returns the nanoseconds that it took. */
    public long combine() {
        if (staged.size() == 0) return 0;
        long start = activity.progress();
        combiner.mergeStaged();
        if (combiner.merged.bytes() > MAX_COMBINED_BYTES) flush();
        return System.nanoTime() - start;
    }

    public List<byte[]> seal(Routing routing) {
        combiner.mergeStaged();
        flush();
        report();
        List<byte[]> segments = List.of();
        if (budget.overflowed()) outbox.clear();
        else segments = outbox.seal(plan.version(), routing);
        endRound();
        return segments;
    }

    /** In place of {@link #seal} after the last round, which sends nothing. */
    public void endRound() {
        budget = RoundBudget.unlimited();
        notedBytes = 0;
        reportedBytes = 0;
    }

    private void flush() {
        RecordStore merged = combiner.merged;
        if (merged.size() == 0) return;
        for (int i = 0; i < merged.size(); i++) {
            long entry = merged.entry(i);
            outbox.addPartial(
                    Partitioning.ofHash(RecordStore.hash(entry), partitions),
                    RecordStore.stage(entry),
                    combiner.record(entry),
                    RecordStore.weight(entry));
        }
        combiner.clear();
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        int partition = Partitioning.ofHash(record.hash(stage.key()), partitions);
        outbox.addOrdered(partition, Plan.DEAD_LETTER_STAGE, letters.of(stage, record, cause));
    }

    /** Dead letters and pages of waiting records have keys that name their partition. */
    private int importedPartition(Plan.Stage stage, Slots record, long hash) {
        int table = stage.table();
        if (table != 0 && !plan.isHeld(table)) return Partitioning.ofHash(hash, partitions);
        byte[] key = Memory.read(record.address(stage.key()), record.length(stage.key()));
        return table == 0 ? Partitioning.of(0, key, partitions) : EventTimeBufferPages.partitionOf(key, partitions);
    }
}
