package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.engine.Routing;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.tuple.FieldLoop;
import io.tidetable.engine.tuple.Model;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records on their way to partitions, which {@link #seal} sorts into a segment for each node. A block is any number of
 * segments, one after another. Each partition has two buckets: records to keep in order, and partial results to merge.
 *
 * <pre>
 * segment:  job version: int | runs: int | for each run, bucket: int and end: int | the runs' records
 * ordered:  a {@link StreamOrder} header, if the job needs one | stage: varint | packed fields
 * partial:  weight: varint | stage: varint | packed fields
 * </pre>
 *
 * A read task's ordered records may be differences from a model instead, as {@link Models} says. The model then comes first in the
 * block, as the one run of a segment, in {@link #MODEL_BUCKET}.
 */
public final class Outbox {
    public static final int HEADER_BYTES = 8;
    public static final int RUN_BYTES = 8;
    public static final int NO_HEADER = Integer.MIN_VALUE;
    static final int MODEL_BUCKET = Integer.MIN_VALUE;

    private final Buffer data = new Buffer();

    /** For each record, its bucket and where it ends: | bucket: 32 | end: 32 |. */
    private final Buffer records = new Buffer();

    /** For each bucket the size of its records that have been tallied, and while sealing where its next record goes. */
    private final int[] places;

    private long[] nodeBytes = {};

    /** How much of {@link #records} has been tallied. */
    private int talliedBytes;

    /** The records that this thread has spilled in the round. The ranks of the next ones go on from theirs. */
    public int earlierRecords;

    private final boolean ranked;
    private final StreamOrder order;

    private final Models models;

    public Outbox(Plan plan, int partitions, StreamOrder order) {
        this(new Models(plan), partitions, order);
    }

    private Outbox(Models models, int partitions, StreamOrder order) {
        this.models = models;
        this.order = order;
        ranked = order.needed;
        places = new int[2 * partitions];
    }

    public static int orderedBucket(int partition) {
        return 2 * partition;
    }

    public static int partialBucket(int partition) {
        return 2 * partition + 1;
    }

    /** Up to the next {@link #seal}, sends what its records have in common only once to each node. Nothing may spill meanwhile. */
    public void useModel(Routing routing) {
        models.startSampling(routing.nodes());
    }

    public int bytes() {
        return data.size();
    }

    /** The size of the records for each node. The result is valid until this outbox next changes. */
    public long[] tally(Routing routing) {
        if (talliedBytes == 0) nodeBytes = new long[routing.nodes()];
        long[] bytesByNode = nodeBytes;
        int[] nodeOf = routing.nodeOfPartition();
        int[] sizes = places;
        long at = records.start() + talliedBytes;
        int from = talliedBytes == 0 ? 0 : Memory.getInt(at - Long.BYTES);
        for (long end = records.end(); at < end; at += Long.BYTES) {
            int bucket = Memory.getInt(at + Integer.BYTES);
            int length = Memory.getInt(at) - from;
            sizes[bucket] += length;
            bytesByNode[nodeOf[bucket >> 1]] += length;
            from += length;
        }
        talliedBytes = records.size();
        return bytesByNode;
    }

    public void clear() {
        dropLast(records.size() / Long.BYTES);
        models.clear();
    }

    public void dropLast(int count) {
        records.truncate(records.size() - count * Long.BYTES);
        data.truncate(records.size() == 0 ? 0 : Memory.getInt(records.end() - Long.BYTES));
        if (records.size() >= talliedBytes) return;
        Arrays.fill(places, 0);
        talliedBytes = 0;
    }

    /** Returns the bytes that the record takes. */
    public int addOrdered(int partition, int stage, Slots record) {
        if (models.isSampling()) models.sample(stage, record);
        int before = data.size();
        int start = ranked ? order.open(data, earlierRecords + records()) : 0;
        long at = reserve(record);
        long written = writeDifferences(models.of(stage), models.differencesTag(stage), at, record.slots());
        if (written == Model.MISFIT) written = record.encode(Varints.putSmall(at, stage));
        int end = add(orderedBucket(partition), written);
        if (ranked) order.close(data, start);
        return end - before;
    }

    public void addPartial(int partition, int stage, Slots record, long weight) {
        long tag = Varints.putSmall(reserve(record), weight);
        add(partialBucket(partition), record.encode(Varints.putSmall(tag, stage)));
    }

    /**
     * Adds a packed batch's events, for an ordered stage. Stops before an event that is not
     * plainly right, so that only the general path makes dead letters, and returns the address there.
     *
     * @param event a flyweight of their shape
     * @param header the byte before each event's fields, or {@link #NO_HEADER}
     * @param stop no event that starts there or later is taken
     */
    public long addEvents(Slots event, int stage, int key, int header, long from, long stop, long end) {
        FieldLoop decoding = event.shape().checkedDecoding();
        long slots = event.slots();
        int partitions = places.length / 2;
        // An event has three bytes or more, and grows by no more than its rank, its tag, and a varint for each field.
        long growth = (4 + Varints.MAX_BYTES) * (stop - from + 2 + event.shape().width());
        long to = data.reserve(Math.toIntExact(end - from + growth));
        Model model = models.of(stage);
        int differences = models.differencesTag(stage);
        long origin = data.start();
        long entry = records.reserve(Math.toIntExact((stop - from) * Long.BYTES));
        long at = from;
        try {
            while (at < stop) {
                long size = Varints.getSmall(at);
                long fields = Varints.afterSmall(at);
                long next = fields + size;
                if (size <= 0 || size > end - fields) break;
                if (header != NO_HEADER && Memory.getByte(fields++) != header) break;
                if (decoding.run(fields, next, slots) != next) break;
                int keyLength = Memory.getInt(slots + key);
                if (keyLength == 0 || keyLength > Limits.KEY_BYTES) break;
                long hash = KeyHash.of(Memory.getLong(slots + key + Slots.ADDRESS), keyLength);
                long rank = to;
                long start = ranked ? to + StreamOrder.FIRST_HEADER_BYTES : to;
                to = writeDifferences(model, differences, start, slots);
                if (to == Model.MISFIT) {
                    long copy = Varints.putSmall(start, stage);
                    Memory.appendLong(fields, copy, (int) (next - fields));
                    to = copy + next - fields;
                    if (models.isSampling()) model = models.sample(stage, event);
                }
                if (ranked)
                    StreamOrder.putFirstHeader(
                            rank, to - start, earlierRecords + (entry - records.start()) / Long.BYTES);
                Memory.putLong(entry, pair((int) (to - origin), orderedBucket(Partitioning.ofHash(hash, partitions))));
                entry += Long.BYTES;
                at = next;
            }
        } catch (MalformedException _) {
            // The general path meets it again.
        }
        data.endAt(to);
        records.endAt(entry);
        return at;
    }

    private static long writeDifferences(@Nullable Model model, int tag, long at, long slots) {
        return model == null ? Model.MISFIT : model.write(Varints.putSmall(at, tag), slots);
    }

    /** An empty outbox for the same partitions. */
    Outbox another() {
        return new Outbox(models.another(), places.length / 2, order);
    }

    /** Adds copies of another outbox's records, from that one on, until this has enough bytes. Returns the first that it left out. */
    int copyFrom(Outbox other, int first, int enoughBytes) {
        int next = first;
        for (; next < other.records() && bytes() < enoughBytes; next++) {
            long entry = other.records.start() + (long) next * Long.BYTES;
            int from = next == 0 ? 0 : Memory.getInt(entry - Long.BYTES);
            data.add(other.data.start() + from, Memory.getInt(entry) - from);
            records.addLong(pair(data.size(), Memory.getInt(entry + Integer.BYTES)));
        }
        return next;
    }

    public int records() {
        return records.size() / Long.BYTES;
    }

    private long reserve(Slots record) {
        return data.reserve(2 * Varints.MAX_BYTES + record.mostPackedBytes);
    }

    /** Keeps the record that has been written up to that address, and returns where it ends. */
    private int add(int bucket, long written) {
        data.endAt(written);
        int end = data.size();
        records.addLong(pair(end, bucket));
        return end;
    }

    /** Empties this into a segment for each node, with no bytes for one that gets nothing. */
    public List<byte[]> seal(int version, Routing routing) {
        tally(routing);
        byte[][] segments = layOut(version, routing);
        scatter(segments, routing.nodeOfPartition());
        clear();
        return List.of(segments);
    }

    /** Makes the segments, writes their directories, and turns each bucket's size into its place. */
    private byte[][] layOut(int version, Routing routing) {
        int[] nodeOf = routing.nodeOfPartition();
        int[] runs = new int[routing.nodes()];
        for (int bucket = 0; bucket < places.length; bucket++) if (places[bucket] != 0) runs[nodeOf[bucket >> 1]]++;
        byte[] model = modelSegment(version);
        byte[][] segments = new byte[runs.length][];
        int[] ends = new int[runs.length];
        for (int node = 0; node < runs.length; node++) {
            ends[node] = runs[node] == 0 ? 0 : HEADER_BYTES + runs[node] * RUN_BYTES;
            int bytes = runs[node] == 0 ? 0 : Math.toIntExact(model.length + ends[node] + nodeBytes[node]);
            segments[node] = Arrays.copyOf(model, bytes);
            if (runs[node] > 0) Bytes.putLong(segments[node], model.length, pair(version, runs[node]));
        }
        Arrays.fill(runs, 0);
        for (int bucket = 0; bucket < places.length; bucket++) {
            if (places[bucket] == 0) continue;
            int node = nodeOf[bucket >> 1];
            int place = ends[node];
            ends[node] += places[bucket];
            places[bucket] = model.length + place;
            int entry = model.length + HEADER_BYTES + runs[node]++ * RUN_BYTES;
            Bytes.putLong(segments[node], entry, pair(bucket, ends[node]));
        }
        return segments;
    }

    /** No bytes if there is no model. */
    private byte[] modelSegment(int version) {
        byte[] model = models.tagged();
        if (model.length == 0) return model;
        byte[] segment = new byte[HEADER_BYTES + RUN_BYTES + model.length];
        Bytes.putLong(segment, 0, pair(version, 1));
        Bytes.putLong(segment, HEADER_BYTES, pair(MODEL_BUCKET, segment.length));
        System.arraycopy(model, 0, segment, HEADER_BYTES + RUN_BYTES, model.length);
        return segment;
    }

    private void scatter(byte[][] segments, int[] nodeOf) {
        int[] next = places;
        long source = data.start();
        int from = 0;
        for (long at = records.start(), end = records.end(); at != end; at += Long.BYTES) {
            int bucket = Memory.getInt(at + Integer.BYTES);
            int length = Memory.getInt(at) - from;
            int place = next[bucket];
            next[bucket] = place + length;
            Memory.readShort(source + from, segments[nodeOf[bucket >> 1]], place, length);
            from += length;
        }
    }

    static long pair(int first, int second) {
        return (long) second << 32 | Integer.toUnsignedLong(first);
    }
}
