package io.tidetable.engine.output;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.catalog.Outputs;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends a task's output records to their shards, a chunk at a time. Where a chunk ends depends on the task's input alone,
 * so a replay writes the same rows.
 */
public final class Appender {
    /** The records of one shard that are in no chunk yet. */
    private static final class Pending {
        final Buffer records = new Buffer();
        int count;
    }

    private final Plan plan;
    private final Editors editors;
    private final ProbeBatch probes = new ProbeBatch();
    private final Buffer key = new Buffer();
    private final @Nullable OutputLog[] logs;

    /** By table, then by shard. */
    private final @Nullable Pending[] pending;

    private final BitSet waiting = new BitSet();

    public Appender(Plan plan, Editors editors) {
        this.plan = plan;
        this.editors = editors;
        logs = new OutputLog[plan.tables().size()];
        pending = new Pending[logs.length * Outputs.SHARDS];
        for (Plan.Stage stage : plan.stages()) if (stage.fold() instanceof OutputLog log) logs[stage.table()] = log;
    }

    public void append(TaskState task, int table, Slots wrapped) {
        int place = table * Outputs.SHARDS + shardOf(wrapped);
        Pending shard = pending[place];
        if (shard == null) pending[place] = shard = new Pending();
        int record = wrapped.shape().slot(OutputLog.RECORD);
        // A record without a key only marks the epoch as unfinished, and no reader gets it.
        if (wrapped.length(record) == 0 || Memory.getByte(wrapped.address(record)) == 0) {
            markUnfinished(task, table);
            return;
        }
        shard.records.addSized(wrapped.address(record), wrapped.length(record));
        shard.count++;
        waiting.set(place);
        if (shard.records.size() >= OutputLog.CHUNK_BYTES) writeChunk(task, place);
    }

    /** Call at the end of each round. */
    public void flush(TaskState task) {
        while (!waiting.isEmpty()) writeChunk(task, waiting.nextSetBit(0));
    }

    private void markUnfinished(TaskState task, int table) {
        RowEditor head = open(task, table, Outputs.headKey(Outputs.MARKED_SHARD), Long.MAX_VALUE);
        head.set(Objects.requireNonNull(logs[table]).epoch(), task.epoch);
        head.commit();
    }

    private static int shardOf(Slots wrapped) {
        int slot = wrapped.shape().slot(OutputLog.SHARD);
        int shard = 0;
        for (int i = 0; i < wrapped.length(slot); i++)
            shard = 10 * shard + Memory.getByte(wrapped.address(slot) + i) - '0';
        return shard;
    }

    private void writeChunk(TaskState task, int place) {
        int table = place / Outputs.SHARDS;
        int shard = place % Outputs.SHARDS;
        OutputLog log = Objects.requireNonNull(logs[table]);
        Pending chunk = Objects.requireNonNull(pending[place]);

        RowEditor row = open(task, table, Outputs.headKey(shard), Long.MAX_VALUE);
        long number = row.get(log.number());
        long first = row.get(log.first());
        long previousEpoch = row.get(log.previousEpoch());
        // After a deploy that keeps records for less time, a chunk would otherwise expire before those ahead of it.
        Plan.Target target = plan.tables().get(table);
        long deadline = Math.max(
                Math.max(row.get(log.lastDeadline()), target.floorMillis()),
                Sums.saturated(task.timeMillis, target.expiryMillis()));
        row.set(log.number(), number + 1);
        row.set(log.first(), first + chunk.count);
        row.set(log.previousEpoch(), task.epoch);
        row.set(log.lastDeadline(), deadline);
        row.commit();

        row = open(task, table, Outputs.chunkKey(shard, number), deadline);
        row.set(log.number(), number);
        row.set(log.epoch(), task.epoch);
        row.set(log.timeMillis(), task.timeMillis);
        row.set(log.first(), first);
        row.set(log.previousEpoch(), previousEpoch);
        row.setBytes(log.records(), chunk.records.start(), chunk.records.size());
        row.commit();

        chunk.records.truncate(0);
        chunk.count = 0;
        waiting.clear(place);
    }

    private RowEditor open(TaskState task, int table, byte[] name, long deadline) {
        RowEditor row = editors.of(task, table);
        row.expireAt(deadline);
        long probe = probes.set(ProbeBatch.SIZE, table, Partitioning.hash(name, 0, name.length));
        row.open(probe, key.fill(name, 0, name.length), name.length);
        return row;
    }
}
