package io.tidetable.core.scan;

import io.tidetable.core.member.Context;
import io.tidetable.core.read.Reads;
import io.tidetable.core.read.View;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.kind.TableKind;

/** Answers the readers of outputs from the newest committed epoch. It keeps nothing for them, so none can hold anything up. */
public final class OutputReads {
    /** A reader holds a slice of each shard at once. */
    private static final int SLICES_PER_CHUNK = 4;

    private final Context context;
    private final Reads reads;

    public OutputReads(Context context, Reads reads) {
        this.context = context;
        this.reads = reads;
    }

    /** @throws MalformedException if it names no shard of an output */
    public static void check(Request.ReadOutput request, Catalog catalog) {
        if (request.table() < 0
                || request.table() >= catalog.tables().size()
                || !Outputs.isLog(catalog.tables().get(request.table()).name()))
            throw new MalformedException("unknown output");
        if (request.shard() < 0 || request.shard() >= Outputs.SHARDS) throw new MalformedException("unknown shard");
        if (request.fromEpoch() < 0 || request.offset() < Request.ReadOutput.OLDEST || request.records() < 0)
            throw new MalformedException("an epoch, an offset or a count is negative");
    }

    /**
     * On the caller's thread, as a point read is: a worker is free only between epochs, so a reader would get one slice
     * in each, and never catch up.
     */
    public void read(Request.ReadOutput request, Caller caller) {
        View view = reads.view();
        int partition = Outputs.partitionOf(request.shard(), view.served().length);
        View.Served served = view.served()[partition];
        long needed = served == null ? 0 : Math.max(request.epoch(), served.from());
        if (needed <= view.newest().epoch()) {
            caller.reply(answer(request, partition));
            return;
        }
        Runnable later = () -> caller.whenRoom(() -> caller.reply(answer(request, partition)));
        context.host().execute(() -> reads.whenAt(needed, request.waitMillis(), request, caller, later));
    }

    /** The catalog keeps an output that a deploy has dropped or renamed, and it must not pass for a quiet one. */
    private static boolean isDropped(int table, Catalog catalog) {
        return catalog.tables().get(table).kind() instanceof TableKind.Log log
                && OutputFields.isDropped(catalog, log.output());
    }

    /** Any thread. It takes the view only now, since an epoch that was chosen before a wait may have been freed. */
    private Reply answer(Request.ReadOutput request, int partition) {
        View view = reads.view();
        View.Served served = view.served()[partition];
        if (served == null || served.from() > view.newest().epoch()) return view.unserved(request.id(), partition);
        try {
            int bytes = Math.ceilDiv(context.tuning().chunkBytes(), SLICES_PER_CHUNK);
            OutputShard.Slice slice = new OutputShard(served.rows(), request.table(), request.shard(), view.newest())
                    .read(request.fromEpoch(), request.offset(), request.records(), bytes);
            return new Reply.OutputSlice(
                    request.id(),
                    view.newest().epoch(),
                    reads.stale(view, view.newest())
                            || view.newest().isUnfinished(request.table())
                            || isDropped(request.table(), view.catalog()),
                    view.catalog().version(),
                    slice.complete(),
                    slice.first(),
                    slice.end(),
                    slice.lostThrough(),
                    slice.batches());
        } catch (Rows.GoneException overtaken) {
            return new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "the partition has moved on");
        }
    }
}
