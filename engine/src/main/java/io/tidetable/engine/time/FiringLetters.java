package io.tidetable.engine.time;

import io.tidetable.engine.plan.Catalogs;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Marks the dead letter of a firing as outdated once its timer is set anew, or its row is deleted or made anew. The row cannot show that
 * later, if the timer has been cleared again by then. The mark is a made-up record, so a replay needs no rule. One thread.
 */
public final class FiringLetters {
    /** They are found through the heap, so their number is bounded. The firings of further rows are judged by their rows alone. */
    private static final int MAX_ROWS = 1 << 18;

    private static final int LETTERS = 0;
    private static final byte[] OUTDATED = Resent.OUTDATED_FIRING.getBytes(StandardCharsets.UTF_8);

    private final MadeRecords made;
    private final Plan.Stage importing;
    private final Slots marked;
    private final int rowsOfAPartition;
    private final Map<String, Timing.Timer> byStage = new HashMap<>();

    FiringLetters(Plan plan, int partitions, MadeRecords made) {
        this.made = made;
        importing = plan.stages().get(Plan.DEAD_LETTER_STAGE + 1);
        marked = new Slots(importing.input());
        rowsOfAPartition = Math.ceilDiv(MAX_ROWS, partitions);
        for (Timing.Timer timer : plan.timing().timers())
            if (!timer.builtIn()) byStage.put(plan.stages().get(timer.stage()).name(), timer);
    }

    /** Before the epoch writes a row. */
    public void prepare(TaskState task) {
        if (!byStage.isEmpty() && task.partition.failedFirings.startBuilding())
            task.partition.forEachKey(LETTERS, key -> watch(task, key));
    }

    /** Call for each new letter. */
    public void watch(TaskState task, byte[] key) {
        if (byStage.isEmpty() || task.partition.failedFirings.rows() >= rowsOfAPartition) return;
        RowEditor letter = made.row(task, LETTERS, key);
        if (!letter.exists() || Arrays.equals(letter.bytesAt(Catalogs.CAUSE), OUTDATED)) return;
        Timing.Timer timer = byStage.get(new String(letter.bytesAt(Catalogs.STAGE), StandardCharsets.UTF_8));
        if (timer == null) return;
        byte[] firing = letter.bytesAt(Catalogs.RECORD);
        try {
            var in = new PackedReader(firing, 0, firing.length);
            int length = in.length();
            task.partition.failedFirings.add(
                    Partitioning.hash(firing, in.position(), length), timer.table(), timer.field(), key);
        } catch (MalformedException _) {
            // Someone has edited the letter, and it names no row.
        }
    }

    /** At the end of each round. */
    void markOvertaken(TaskState task, int round) {
        for (byte[] key : task.partition.failedFirings.takeOvertaken()) {
            RowEditor letter = made.row(task, LETTERS, key);
            if (!letter.exists()) continue;
            marked.clear();
            marked.setRun(marked.shape().slot(0), key, 0, key.length);
            for (int field = Catalogs.CAUSE; field <= Catalogs.RECORD; field++) {
                byte[] value = field == Catalogs.CAUSE ? OUTDATED : letter.bytesAt(field);
                marked.setRun(marked.shape().slot(1 + field), value, 0, value.length);
            }
            marked.setNumber(marked.shape().slot(1 + Catalogs.TIME), letter.integerAt(Catalogs.TIME));
            made.add(importing.id(), marked);
        }
        made.fold(task, round);
    }
}
