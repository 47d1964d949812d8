package io.tidetable.client.internal.scan;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Links;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.util.concurrent.TimeUnit;

/** Reads one shard of an output from its owner, once that has reached an epoch. */
final class ShardCall extends Call<Reply.OutputSlice> {
    /** A node that is behind for longer may be cut off, and is better left for a look at the map. */
    private static final int WAIT_INTERVALS = 3;

    private final String output;
    private final OutputCursor cursor;
    private final int shard;
    private final int records;
    private final long epoch;
    private int partition;
    private int table;
    private long waitNanos;

    ShardCall(Dispatcher dispatcher, String output, OutputCursor cursor, int shard, int records, long epoch) {
        super(dispatcher);
        this.output = output;
        this.cursor = cursor;
        this.shard = shard;
        this.records = records;
        this.epoch = epoch;
    }

    @Override
    public String route(long now) {
        Topology topology = dispatcher.view().topology();
        table = topology.output(output).number();
        cursor.requireOf(dispatcher.view().job());
        cursor.requireOf(topology.cluster(), table);
        partition = Outputs.partitionOf(shard, topology.partitions());
        waitNanos = Math.min(remainingNanos(now), WAIT_INTERVALS * topology.intervalNanos());
        return topology.owner(partition);
    }

    @Override
    public Request request(long id) {
        return new Request.ReadOutput(
                id,
                dispatcher.view().topology().cluster(),
                table,
                shard,
                cursor.fromEpoch(),
                cursor.offset(shard),
                records,
                epoch,
                (int) TimeUnit.NANOSECONDS.toMillis(waitNanos));
    }

    @Override
    public void onAnswer(Reply reply) {
        Reply.OutputSlice slice = (Reply.OutputSlice) reply;
        // An owner that is cut off goes on giving stale answers after its partitions have moved.
        if (slice.stale()) dispatcher.doubtMap(System.nanoTime());
        if (slice.catalogVersion()
                > dispatcher.view().topology().map().catalog().version()) retryWithFreshMap();
        else succeed(slice);
    }

    @Override
    public boolean late(long waitedNanos) {
        return super.late(waitedNanos - waitNanos);
    }

    @Override
    public boolean leaves(String node) {
        return !dispatcher.view().topology().owns(node, partition);
    }

    @Override
    public Links.TrafficClass trafficClass() {
        return Links.TrafficClass.BULK;
    }
}
