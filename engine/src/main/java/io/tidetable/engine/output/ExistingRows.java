package io.tidetable.engine.output;

import io.tidetable.engine.derived.FillFold;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.RowWalk;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Projection;
import io.tidetable.wire.derived.FillRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * Gives a flow of changes the rows that existed before the flow, on one thread. Each partition walks through its rows by their ranks,
 * a step at the end of each epoch. A change of a row that the walk has yet to reach is dropped, since the walk will find its result.
 *
 * <p>The walk's place is in a row of the partition, and moves by a record in lineage. So it commits with what the step has sent, and
 * any later owner goes on from there.
 */
final class ExistingRows {
    @FunctionalInterface
    interface Taker {
        /** @param copies the packed values of the watch's copies, as they are for a new row */
        void take(byte[] key, Buffer copies);
    }

    private final Watch watch;
    private final ChangeFeeds.Worker worker;
    private final Plan.Stage own;
    private final Plan.Stage sum;
    private final FillFold fold;
    private final Slots step;
    private final Projection projection;
    private final int[] positions;
    private final FieldType[] types;
    /** By copy, its field's place among the positions. */
    private final int[] places;
    /** Where each of those fields starts in the row in hand, and where the last ends. */
    private final int[] starts;

    private final Buffer values = new Buffer();

    ExistingRows(Watch watch, Watch.Walk walk, ChangeFeeds.Worker worker) {
        this.watch = watch;
        this.worker = worker;
        Plan plan = worker.plan();
        own = plan.stages().get(walk.ownStage());
        sum = plan.stages().get(walk.sumStage());
        fold = (FillFold) Objects.requireNonNull(own.fold());
        step = new Slots(own.input());
        var fields = new BitSet();
        watch.copies().forEach(copy -> fields.set(copy.position()));
        projection = Projection.of(fields);
        positions = fields.stream().toArray();
        types = fields.stream()
                .mapToObj(plan.tables().get(watch.table()).shape()::type)
                .toArray(FieldType[]::new);
        places = watch.copies().stream()
                .mapToInt(copy -> Arrays.binarySearch(positions, copy.position()))
                .toArray();
        starts = new int[positions.length + 1];
    }

    /** The flow has had the partition's rows of all lower ranks. */
    long reached(TaskState task) {
        RowEditor row = worker.editors().of(task, own.table());
        row.open(keyOf(task).getBytes(StandardCharsets.US_ASCII));
        return row.integerAt(FillFold.DONE);
    }

    /** Call after the epoch's last write to the table. */
    void step(TaskState task, long reached, Taker taker) {
        long next = RowWalk.from(
                reached,
                task,
                watch.lastRound(),
                watch.table(),
                projection,
                watch.sinceMillis(),
                (key, bytes, row) -> taker.take(key, copiesOf(bytes, row)));
        if (next != FillRows.RANKS) Objects.requireNonNull(task.shared).leftChanges(watch);
        if (next == reached) return;
        fold.describe(step.clear(), FillRows.SUM_KEY, next - reached, FillRows.RANKS * worker.partitions());
        worker.shuffle().mark();
        worker.shuffle().send(sum, step);
        fold.describe(step.clear(), keyOf(task), next - reached, FillRows.RANKS);
        values.truncate(0);
        values.addVarint(own.id());
        step.encode(values);
        worker.folding().fold(task, watch.lastRound(), values);
    }

    private Buffer copiesOf(byte[] bytes, PackedReader row) {
        starts[0] = row.position();
        for (int i = 0; i < positions.length; i++)
            starts[i + 1] = starts[i] + (row.hasMore() ? row.skipValue(types[i]) : 0);
        values.truncate(0);
        for (int copy = 0; copy < places.length; copy++) {
            int place = places[copy];
            int length = starts[place + 1] - starts[place];
            if (watch.copies().get(copy).after() && length > 0) values.add(bytes, starts[place], length);
            else if (types[place] == FieldType.DOUBLE) values.addLong(0);
            else values.addSmall(0);
        }
        return values;
    }

    private static String keyOf(TaskState task) {
        return Integer.toString(task.partition.partition());
    }
}
