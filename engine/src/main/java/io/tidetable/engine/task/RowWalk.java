package io.tidetable.engine.task;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Projection;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Goes through the rows of one table in a partition as a live epoch has left them so far, within the node's budget. It loads no cold row for good. */
public final class RowWalk {
    private static final int STEP_BYTES = 128 << 10;
    /** A step counts as this much at least, since it may have read cold or deleted rows, and a row as that much. */
    private static final int LEAST_STEP_BYTES = 16 << 10, LEAST_ROW_BYTES = 32;

    @FunctionalInterface
    public interface Visitor {
        /** @param row is at the packed fields, in those bytes */
        void visit(byte[] key, byte[] bytes, PackedReader row);
    }

    private RowWalk() {}

    /**
     * Returns the rank from which a later epoch goes on.
     *
     * @param expiredAfter the rows that have expired since this time are shown too
     */
    public static long from(
            long firstRank,
            TaskState task,
            int round,
            int table,
            Projection fields,
            long expiredAfter,
            Visitor visitor) {
        EpochTimers epoch = Objects.requireNonNull(task.shared);
        TableReader reader = task.partition.reader(
                new Selection(table, List.of(), new byte[0], fields, false), task.epoch, task.timeMillis, expiredAfter);
        long rank = firstRank;
        while (rank != Reply.Part.END && epoch.mayWalk(round)) {
            Reply.Part part = reader.read(rank, STEP_BYTES);
            byte[] rows = part.rows();
            long count = 0;
            for (var in = new PackedReader(rows, 0, rows.length); in.hasMore(); count++) {
                byte[] key = Arrays.copyOfRange(rows, in.skip(in.length()), in.position());
                visitor.visit(key, rows, new PackedReader(rows, in.skip(in.length()), in.position()));
            }
            epoch.walked(
                    Math.max(Math.max(rows.length, count * LEAST_ROW_BYTES), part.isLast() ? 0 : LEAST_STEP_BYTES));
            rank = part.next();
        }
        return rank;
    }
}
