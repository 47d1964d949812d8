package io.tidetable.engine.task;

import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.store.Partition;
import io.tidetable.engine.window.UnshownFigures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One partition's progress through one epoch, live or replayed. */
public final class TaskState {

    public enum Mode {
        LIVE,
        /** From lineage, into new versions. */
        FOLLOW,
        /** From lineage, in place. */
        REPLAY
    }

    public record RowName(int table, ByteBuffer key) {}

    public final Partition partition;
    public final List<byte[]> updates;
    public final long epoch;
    public final long timeMillis;
    public final boolean replaying;
    /** Whether it writes over the rows' earlier versions, which nobody may then be reading. */
    public boolean overwrites;

    final long[] digests;
    public final List<byte[]> inputs = new ArrayList<>();
    /** The places among the updates of those that changed nothing. */
    public final List<Integer> unapplied = new ArrayList<>(0);

    /** By the place of their watch in the plan, the changes that wait for the last round which writes their table. */
    public final Map<Integer, List<Block>> heldChanges = new HashMap<>();

    /** Only in a live epoch. */
    public @Nullable EpochTimers shared;

    /** Only in a live epoch of a job that has timers. */
    public @Nullable TaskTimers timers;

    /** Whether unfired timers keep their rows in this round. In the lineage of earlier releases they do not. */
    public boolean timersKeepRows;

    /** The batch time by which its updates tell whether a row has expired. Its sweep must not go further. */
    public long updatesMillis;

    /** False in a replay, whose input has the records that remove expired rows. */
    public boolean takesExpiries;
    /** By table whose changes are taken by more than an index, the keys of the rows whose expiry this epoch reports. */
    public Map<Integer, List<byte[]>> promptExpiries = Map.of();
    /** The published tables with expiries that this epoch leaves unreported, and the published copies that may be partly loaded. */
    public final BitSet unfinishedTables = new BitSet(0);

    public CopyNews copies = CopyNews.NONE;

    /** Only in an epoch that treats some origins apart. */
    public @Nullable TaskOrigins origins;

    public long records;
    public long deadLetters;

    /** The time in its folds, without gathering, merging and packing lineage, which a replay does not do. */
    public long busyNanos;

    final UnshownFigures unshown = new UnshownFigures();

    /** Only in a live epoch, from its first resent record on. */
    public @Nullable ResentRows resentRows;

    public TaskState(Program.Task task, long epoch, long timeMillis, Mode mode, int tables) {
        this.partition = (Partition) task.rows();
        this.updates = task.updates();
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.updatesMillis = timeMillis;
        this.replaying = mode != Mode.LIVE;
        this.overwrites = mode == Mode.REPLAY;
        this.digests = new long[tables];
    }

    public List<Long> digests() {
        List<Long> list = new ArrayList<>(digests.length);
        for (long digest : digests) list.add(digest);
        return list;
    }
}
