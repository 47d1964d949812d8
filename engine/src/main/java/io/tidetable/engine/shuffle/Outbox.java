package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.engine.Routing;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Records on their way to partitions, which {@link #seal} sorts into a segment for each node. A block is any number of
 * segments, one after another. Each partition has two buckets: records to keep in order, and partial results to merge.
 *
 * <pre>
 * segment:  job version: int | runs: int | for each run, bucket: int and end: int | the runs' records
 * ordered:  a {@link StreamOrder} header, if the job needs one | stage: varint | packed fields
 * partial:  weight: varint | stage: varint | packed fields
 * </pre>
 */
public final class Outbox {
    public static final int HEADER_BYTES = 8;
    public static final int RUN_BYTES = 8;

    private final Buffer data = new Buffer();

    /** For each record, its bucket and where it ends: | bucket: 32 | end: 32 |. */
    private final Buffer records = new Buffer();

    private final Buffer sorted = new Buffer();

    private final int[] places;
    private final StreamOrder order;

    public Outbox(int partitions, StreamOrder order) {
        this.order = order;
        places = new int[2 * partitions];
    }

    public static int orderedBucket(int partition) {
        return 2 * partition;
    }

    static int partialBucket(int partition) {
        return 2 * partition + 1;
    }

    public int bytes() {
        return data.size();
    }

    /** Adds the sizes of the records from that one on to their nodes' sums, and returns how many records there are. */
    public int tally(int first, Routing routing, long[] bytesByNode) {
        long at = records.start() + (long) first * Long.BYTES;
        for (int from = first == 0 ? 0 : Memory.getInt(at - Long.BYTES); at != records.end(); at += Long.BYTES) {
            bytesByNode[routing.nodeOfPartition()[Memory.getInt(at + Integer.BYTES) >> 1]] += Memory.getInt(at) - from;
            from = Memory.getInt(at);
        }
        return records.size() / Long.BYTES;
    }

    public void clear() {
        dropLast(records.size() / Long.BYTES);
    }

    public void dropLast(int count) {
        records.truncate(records.size() - count * Long.BYTES);
        data.truncate(records.size() == 0 ? 0 : Memory.getInt(records.end() - Long.BYTES));
    }

    public void addOrdered(int partition, int stage, Slots record) {
        int start = order.needed ? order.open(data, records.size() / Long.BYTES) : 0;
        data.addSmall(stage);
        record.encode(data);
        if (order.needed) order.close(data, start);
        end(orderedBucket(partition));
    }

    public void addPartial(int partition, int stage, Slots record, long weight) {
        data.addVarint(weight);
        data.addSmall(stage);
        record.encode(data);
        end(partialBucket(partition));
    }

    /** Empties this into a segment for each node, with no bytes for one that gets nothing. */
    public List<byte[]> seal(int version, Routing routing) {
        Arrays.fill(places, 0);
        int from = 0;
        for (long at = records.start(); at != records.end(); at += Long.BYTES) {
            places[Memory.getInt(at + Integer.BYTES)] += Memory.getInt(at) - from;
            from = Memory.getInt(at);
        }
        int[] starts = layOut(version, routing);
        scatter();
        clear();
        return IntStream.range(0, routing.nodes())
                .mapToObj(node -> Memory.read(sorted.start() + starts[node], starts[node + 1] - starts[node]))
                .toList();
    }

    /** Writes the segments' directories, turns each bucket's size into its place, and returns where each segment starts. */
    private int[] layOut(int version, Routing routing) {
        int[] nodeOf = routing.nodeOfPartition();
        int[] runs = new int[routing.nodes()];
        int[] bytes = new int[routing.nodes()];
        for (int bucket = 0; bucket < places.length; bucket++) {
            if (places[bucket] == 0) continue;
            runs[nodeOf[bucket >> 1]]++;
            bytes[nodeOf[bucket >> 1]] += places[bucket];
        }
        int[] starts = new int[routing.nodes() + 1];
        for (int node = 0; node < runs.length; node++) {
            int directory = runs[node] == 0 ? 0 : HEADER_BYTES + runs[node] * RUN_BYTES;
            starts[node + 1] = Math.addExact(starts[node], directory + bytes[node]);
            bytes[node] = directory;
        }
        long first = sorted.reserve(starts[runs.length]);
        for (int node = 0; node < runs.length; node++)
            if (runs[node] > 0) Memory.putLong(first + starts[node], pair(version, runs[node]));
        Arrays.fill(runs, 0);
        for (int bucket = 0; bucket < places.length; bucket++) {
            if (places[bucket] == 0) continue;
            int node = nodeOf[bucket >> 1];
            int place = starts[node] + bytes[node];
            bytes[node] += places[bucket];
            places[bucket] = place;
            Memory.putLong(
                    first + starts[node] + HEADER_BYTES + (long) runs[node]++ * RUN_BYTES, pair(bucket, bytes[node]));
        }
        return starts;
    }

    private void scatter() {
        long source = data.start();
        long target = sorted.start();
        int from = 0;
        for (long at = records.start(), end = records.end(); at != end; at += Long.BYTES) {
            int bucket = Memory.getInt(at + Integer.BYTES);
            int length = Memory.getInt(at) - from;
            Memory.copyShort(source + from, target + places[bucket], length);
            places[bucket] += length;
            from += length;
        }
    }

    private static long pair(int first, int second) {
        return (long) second << 32 | Integer.toUnsignedLong(first);
    }

    private void end(int bucket) {
        records.addLong(pair(data.size(), bucket));
    }
}
