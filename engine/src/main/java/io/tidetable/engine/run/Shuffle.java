package io.tidetable.engine.run;

import io.tidetable.core.port.Routing;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.tuple.RecordStore;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sending side of one thread: takes records for stages, undoes those of a failed record, and combines what it can. */
final class Shuffle {
    /** Past this a combiner would spill out of the caches, and its partial results are sent. */
    private static final long MOST_COMBINED_BYTES = 8 << 20;

    final Outbox outbox;

    private final Plan plan;
    private final int partitions;
    private final DeadLetters letters;
    private final Combiner[] combiners;
    private final @Nullable Combiner[] combinerOfStage;
    private final int[] marks;
    private final Combiner.Rejects rejects = this::reject;
    private int mark;
    private int nextRound;

    Shuffle(Plan plan, int partitions, DeadLetters letters, Activity activity) {
        this.plan = plan;
        this.partitions = partitions;
        this.letters = letters;
        outbox = new Outbox(partitions);
        combiners = Combiner.of(plan, activity);
        combinerOfStage = new Combiner[plan.stages().size()];
        for (Combiner combiner : combiners) combinerOfStage[combiner.stage.id()] = combiner;
        marks = new int[combiners.length];
    }

    /** @param sender a partition, or {@link Outbox#READ_TASK} */
    void sendFrom(int sender, int nextRound) {
        outbox.sendFrom(sender);
        this.nextRound = nextRound;
    }

    void send(Plan.Stage stage, Slots record) {
        int key = stage.key();
        int length = record.length(key);
        if (length == 0 || length > Limits.KEY_BYTES)
            throw new IllegalArgumentException(
                    "stage '" + stage.name() + "' needs a key of 1 to " + Limits.KEY_BYTES + " bytes, not " + length);
        long hash = record.keyHash(key);
        Combiner combiner = combinerOfStage[stage.id()];
        // A retried record for a later round is passed along unmerged until then.
        if (combiner != null && stage.round() == nextRound) {
            combiner.staged.add(record, hash, 1);
            return;
        }
        int partition = stage.table() == 0 ? deadLetterPartition(record, key) : Partitioning.ofHash(hash, partitions);
        outbox.addOrdered(partition, stage.id(), record);
    }

    /** Starts a record, whose output {@link #rollBack} can drop. */
    void mark() {
        mark = outbox.size();
        for (int i = 0; i < combiners.length; i++) marks[i] = combiners[i].staged.size();
    }

    void rollBack() {
        outbox.truncate(mark);
        for (int i = 0; i < combiners.length; i++) combiners[i].staged.truncate(marks[i]);
    }

    /** Between records, every few dozen. */
    void combine() {
        for (Combiner combiner : combiners) {
            combiner.mergeStaged(rejects);
            if (combiner.merged.bytes() > MOST_COMBINED_BYTES) flush(combiner);
        }
    }

    List<byte[]> seal(Routing routing) {
        for (Combiner combiner : combiners) {
            combiner.mergeStaged(rejects);
            flush(combiner);
        }
        return outbox.seal(plan.version(), routing);
    }

    private void flush(Combiner combiner) {
        RecordStore merged = combiner.merged;
        if (merged.size() == 0) return;
        for (int i = 0; i < merged.size(); i++)
            outbox.addPartial(
                    Partitioning.ofHash(merged.hash(i), partitions),
                    combiner.stage.id(),
                    merged.get(i),
                    merged.weight(i));
        combiner.clear();
    }

    private void reject(Plan.Stage stage, Slots record, Throwable cause) {
        int partition = Partitioning.ofHash(record.keyHash(stage.key()), partitions);
        outbox.addOrdered(partition, Plan.DEAD_LETTER_STAGE, letters.of(stage, record, cause));
    }

    private int deadLetterPartition(Slots record, int key) {
        int at = record.offset(key);
        return Partitioning.of(0, Arrays.copyOfRange(record.array(key), at, at + record.length(key)), partitions);
    }
}
