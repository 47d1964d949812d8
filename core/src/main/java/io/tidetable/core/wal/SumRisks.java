package io.tidetable.core.wal;

import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Foresees which updates may add past 64 bits. Such an update changes nothing, so its caller must wait for its epoch's
 * verdict, and cannot be told at once that it is saved.
 *
 * <p>It takes a bound on the size of the committed value, and raises the bound by all that uncommitted updates set or add. It cannot see the events
 * of the epoch that is running, so that epoch must give way if it turns out to endanger an add that was answered meanwhile.
 * Work that is applied in pieces cannot give way, so no add can be checked until that work has ended.
 */
final class SumRisks {
    /** Half the range. The other half is left to small amounts. */
    private static final double SAFE = 0x1p62;

    /** Smaller amounts are not tracked. No node has the memory for enough uncommitted ones to fill that other half. */
    private static final double LARGE = 0x1p32;

    private record Cell(long rowHash, int field) {}

    private final ClusterState state;
    private final Engine engine;

    /** By stamp, the sum of the sizes of the large amounts that each cell has been given. */
    private final NavigableMap<Long, Map<Cell, Double>> large = new TreeMap<>();

    /** The epoch that this node has run last. Its rows are there only in that routing version. */
    private CommittedEpoch ran = new CommittedEpoch(0, 0);

    private long ranInRoutingVersion;

    /** While this is the newest committed epoch, every add waits for its verdict. */
    private long waryAfter = -1;

    /** The last epoch that was cut here and had only a part of the work. */
    private long lastPiece = -1;

    SumRisks(ClusterState state, Engine engine) {
        this.engine = engine;
        this.state = state;
    }

    void logged(RowUpdate update, long stamp) {
        for (RowUpdate.Edit edit : update.edits()) {
            double growth = changesInteger(update, edit) ? growth(edit.add(), size(edit)) : 0;
            if (growth > 0)
                large.computeIfAbsent(stamp, _ -> new HashMap<>()).merge(cell(update, edit), growth, Double::sum);
        }
    }

    /** By how much an edit with an amount of that size may raise its cell's bound, or 0 if that need not be tracked. */
    static double growth(boolean add, double size) {
        if (add) return size >= LARGE ? size : 0;
        return Math.max(0, size - Engine.LARGE_INTEGER);
    }

    /** Call when the updates up to that stamp can be read. */
    void committed(long epoch) {
        large.headMap(epoch, true).clear();
    }

    /** Call when an epoch is cut. */
    void cut(long epoch, ShuffleBudget.Work work) {
        if (work != ShuffleBudget.Work.ALL) lastPiece = epoch;
    }

    /** Whether the update adds to an integer that pieces may yet move by any amount. */
    boolean cannotCheck(RowUpdate update) {
        return (state.arrears().any() || lastPiece >= state.nextEpoch())
                && update.edits().stream().anyMatch(edit -> edit.add() && changesInteger(update, edit));
    }

    /** Call when all rounds of the open epoch have run here. Its rows then count too. */
    void ran(CommittedEpoch epoch) {
        ran = epoch;
        ranInRoutingVersion = state.routingVersion();
    }

    /** Call when an epoch gives way, so that its retry need not. */
    void gaveWay() {
        waryAfter = state.committed();
    }

    /** If not, no epoch has brought any field near its limit. */
    boolean anyFieldIsLarge() {
        for (int table = 0; table < state.job().catalog().tables().size(); table++)
            if (engine.largeIntegerFields(table) != 0) return true;
        return false;
    }

    /** For an update that has been {@link #logged}, and has not committed. */
    boolean mayOverflow(RowUpdate update, Rows rows) {
        for (RowUpdate.Edit edit : update.edits()) {
            if (!edit.add() || !changesInteger(update, edit)) continue;
            if (waryAfter == state.committed()) return true;
            double reach = sizeAt(state.readable(1).getLast(), update, edit.field(), rows);
            if (ran.epoch() > state.committed() && ranInRoutingVersion == state.routingVersion())
                reach = Math.max(reach, sizeAt(ran, update, edit.field(), rows));
            for (Map<Cell, Double> cells : large.values()) reach += cells.getOrDefault(cell(update, edit), 0.0);
            if (reach >= SAFE) return true;
        }
        return false;
    }

    /** At least the size of the field's value. The row is read only if some row has had a large value in that field. */
    private double sizeAt(CommittedEpoch epoch, RowUpdate update, int field, Rows rows) {
        if ((engine.largeIntegerFields(update.table()) & 1L << field) == 0) return Engine.LARGE_INTEGER;
        byte[] row;
        try {
            row = rows.read(update.table(), update.key(), epoch.epoch(), epoch.timeMillis());
        } catch (Rows.GoneException unreadable) {
            return SAFE;
        }
        if (row == null) return Engine.LARGE_INTEGER;
        List<Catalog.Field> fields = fields(update);
        PackedReader in = new PackedReader(row, 0, row.length);
        for (int before = 0; before < field && in.hasMore(); before++)
            in.skipValue(fields.get(before).type());
        return Math.max(Engine.LARGE_INTEGER, in.hasMore() ? size(in) : 0);
    }

    private boolean changesInteger(RowUpdate update, RowUpdate.Edit edit) {
        return !edit.isCondition() && fields(update).get(edit.field()).type() == FieldType.INTEGER;
    }

    private List<Catalog.Field> fields(RowUpdate update) {
        return state.job().catalog().tables().get(update.table()).fields();
    }

    private static Cell cell(RowUpdate update, RowUpdate.Edit edit) {
        return new Cell(RowUpdate.rowHash(update.table(), update.key()), edit.field());
    }

    private static double size(RowUpdate.Edit edit) {
        return size(new PackedReader(edit.value(), 0, edit.value().length));
    }

    private static double size(PackedReader integer) {
        return Math.abs((double) Packed.unzigzag(integer.varint()));
    }
}
