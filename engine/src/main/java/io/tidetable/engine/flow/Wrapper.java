package io.tidetable.engine.flow;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.catalog.Outputs;
import java.util.stream.IntStream;

/** Wraps each of an output's records with the name of its shard, by which the shuffle then routes it. */
final class Wrapper implements Pipe.Branch {
    private static final byte[][] SHARDS =
            IntStream.range(0, Outputs.SHARDS).mapToObj(Outputs::headKey).toArray(byte[][]::new);

    /** The key is an output's first field. */
    private static final int KEY = 0;

    private final Slots wrapped;
    private final boolean needsKeys;
    private final Pipe.Branch next;
    private final Buffer packed = new Buffer();

    Wrapper(Shape shape, boolean needsKeys, Pipe.Branch next) {
        this.needsKeys = needsKeys;
        wrapped = new Slots(shape);
        this.next = next;
    }

    @Override
    public void accept(Slots record) {
        if (record.length(KEY) == 0 && needsKeys)
            throw new IllegalArgumentException(
                    "a record of output '" + record.shape().name() + "' needs a key");
        byte[] shard = SHARDS[record.length(KEY) == 0 ? Outputs.MARKED_SHARD : Outputs.shardOf(record.hash(KEY))];
        packed.truncate(0);
        packed.add(shard, 0, shard.length);
        record.encode(packed);
        lend(OutputLog.SHARD, packed.start(), shard.length);
        lend(OutputLog.RECORD, packed.start() + shard.length, packed.size() - shard.length);
        next.accept(wrapped);
    }

    private void lend(int position, long address, int length) {
        int slot = wrapped.shape().slot(position);
        wrapped.setNumber(slot, length);
        wrapped.setNumber(slot + Slots.ADDRESS, address);
    }
}
