package io.tidetable.engine.run;

import io.tidetable.core.port.Routing;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;
import java.util.Arrays;
import java.util.List;

/**
 * Records on their way to partitions, which {@link #seal} sorts into a segment for each node. A block is any number of
 * segments, one after another. Each partition has two buckets: records to keep in order, and partial results to merge.
 *
 * <pre>
 * segment:  job version: int | runs: int | for each run, bucket: int and end: int | the runs' records
 * ordered, from a read task:  stage: varint | packed fields
 * ordered, from a partition:  sending partition: int | length: int | stage: varint | packed fields
 * partial:                    weight: varint | stage: varint | packed fields
 * </pre>
 */
final class Outbox {
    static final int HEADER_BYTES = 8;
    static final int RUN_BYTES = 8;
    static final int SENDER_BYTES = 8;
    static final int READ_TASK = -1;

    private final Buffer data = new Buffer();

    /** For each record, its bucket and where it starts. */
    private final Longs records = new Longs();

    private final int[] places;
    private int sender = READ_TASK;

    Outbox(int partitions) {
        places = new int[2 * partitions];
    }

    static int orderedBucket(int partition) {
        return 2 * partition;
    }

    static int partialBucket(int partition) {
        return 2 * partition + 1;
    }

    void sendFrom(int partition) {
        sender = partition;
    }

    int size() {
        return records.size();
    }

    void truncate(int size) {
        if (size < records.size()) data.truncate((int) records.get(size));
        records.truncate(size);
    }

    void addOrdered(int partition, int stage, Slots record) {
        start(orderedBucket(partition));
        int header = data.size();
        if (sender != READ_TASK) data.addLong(sender);
        data.addVarint(stage);
        record.encode(data);
        if (sender != READ_TASK)
            Memory.putInt(data.start() + header + Integer.BYTES, data.size() - header - SENDER_BYTES);
    }

    void addPartial(int partition, int stage, Slots record, long weight) {
        start(partialBucket(partition));
        data.addVarint(weight);
        data.addVarint(stage);
        record.encode(data);
    }

    /** Empties this into a segment for each node, with no bytes for one that gets nothing. */
    List<byte[]> seal(int version, Routing routing) {
        int count = records.size();
        start(0);
        Arrays.fill(places, 0);
        for (int i = 0; i < count; i++)
            places[(int) (records.get(i) >>> 32)] += (int) records.get(i + 1) - (int) records.get(i);
        byte[][] segments = layOut(version, routing);
        int[] nodeOf = routing.nodeOfPartition();
        for (int i = 0; i < count; i++) {
            int bucket = (int) (records.get(i) >>> 32);
            int from = (int) records.get(i);
            int length = (int) records.get(i + 1) - from;
            Memory.read(data.start() + from, segments[nodeOf[bucket >> 1]], places[bucket], length);
            places[bucket] += length;
        }
        truncate(0);
        return List.of(segments);
    }

    /** Makes the segments with their directories, and turns each bucket's size into its place. */
    private byte[][] layOut(int version, Routing routing) {
        int[] nodeOf = routing.nodeOfPartition();
        int[] runs = new int[routing.nodes()];
        int[] bytes = new int[routing.nodes()];
        for (int bucket = 0; bucket < places.length; bucket++) {
            if (places[bucket] == 0) continue;
            runs[nodeOf[bucket >> 1]]++;
            bytes[nodeOf[bucket >> 1]] += places[bucket];
        }
        byte[][] segments = new byte[routing.nodes()][];
        for (int node = 0; node < segments.length; node++) {
            int start = runs[node] == 0 ? 0 : HEADER_BYTES + runs[node] * RUN_BYTES;
            segments[node] = new byte[start + bytes[node]];
            if (start == 0) continue;
            Bytes.putInt(segments[node], 0, version);
            Bytes.putInt(segments[node], Integer.BYTES, runs[node]);
            bytes[node] = start;
            runs[node] = 0;
        }
        for (int bucket = 0; bucket < places.length; bucket++) {
            if (places[bucket] == 0) continue;
            int node = nodeOf[bucket >> 1];
            int entry = HEADER_BYTES + runs[node]++ * RUN_BYTES;
            int start = bytes[node];
            bytes[node] += places[bucket];
            places[bucket] = start;
            Bytes.putInt(segments[node], entry, bucket);
            Bytes.putInt(segments[node], entry + Integer.BYTES, bytes[node]);
        }
        return segments;
    }

    private void start(int bucket) {
        records.add((long) bucket << 32 | data.size());
    }
}
