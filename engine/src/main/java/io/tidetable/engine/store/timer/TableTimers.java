package io.tidetable.engine.store.timer;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.timer.FailureMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link TimerQueue}s and the {@link ExpiryQueue} of one table in one partition. */
public final class TableTimers {
    private final List<TimerQueue> queues = new ArrayList<>(1);
    private @Nullable ExpiryQueue expiries;

    /** The timer's queue, ready for an epoch that has written nothing yet. */
    public TimerQueue startEpoch(HintedTable table, BlockPool pool, int field, int offset) {
        for (TimerQueue queue : queues) {
            if (queue.offset != offset) continue;
            queue.startEpoch();
            return queue;
        }
        queues.add(new TimerQueue(table, pool, field, offset));
        return queues.getLast();
    }

    public ExpiryQueue expiries(HintedTable table, BlockPool pool) {
        if (expiries == null) expiries = new ExpiryQueue(table, pool);
        return expiries;
    }

    /** As {@link ExpiryQueue#written}. */
    public void deadlineSet(int hash, long from, long to) {
        if (expiries != null) expiries.written(hash, from, to);
    }

    /** A row's integer at that offset has changed, which may be a timer. */
    public void changed(int offset, int hash, long from, long to) {
        for (TimerQueue queue : queues)
            if (queue.offset == offset) queue.moved(hash, FailureMark.dueTime(from), FailureMark.dueTime(to));
    }

    /** A row has been written whole, with all its fields at that address. */
    public void replaced(int hash, long fields) {
        for (TimerQueue queue : queues)
            queue.moved(hash, 0, FailureMark.dueTime(Memory.getLong(fields + queue.offset)));
    }

    public void abort() {
        for (TimerQueue queue : queues) queue.abort();
    }

    public void close() {
        for (TimerQueue queue : queues) queue.close();
        queues.clear();
        if (expiries != null) expiries.close();
        expiries = null;
    }
}
