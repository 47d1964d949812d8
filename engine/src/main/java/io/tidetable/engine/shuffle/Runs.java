package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Warmer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Where each bucket's records lie in an {@link Inbox}. Runs are numbered by bucket, and within a bucket in the order of the blocks. */
public final class Runs {

    /** The processor foresees the rest of a longer run. */
    private static final int MAX_WARMED_BYTES = 1024;

    private static final int BLOCK = 0, FROM = 1, END = 2, INTS = 3;

    static final byte[] NO_MODEL = {};

    private final byte[][] blocks;
    private final byte[][] models;
    private final List<Block> fetched;
    private final int firstFetched;
    private final boolean spilled;
    private final int[] firstRuns;
    private final int[] places;

    /**
     * @param models by block
     * @param fetched the last of the blocks, whose records may be on the disk
     */
    Runs(byte[][] blocks, byte[][] models, List<Block> fetched, List<Inbox.Segment> segments, BitSet partitions) {
        this.blocks = blocks;
        this.models = models;
        this.fetched = fetched;
        firstFetched = blocks.length - fetched.size();
        spilled = fetched.stream().anyMatch(Block::isSpilled);
        if (spilled && Arrays.stream(models).anyMatch(model -> model.length > 0))
            throw new IllegalStateException("a read task's blocks meet spilled ones");
        firstRuns = new int[Outbox.orderedBucket(partitions.length()) + 1];
        for (Inbox.Segment segment : segments) count(segment, partitions);
        for (int bucket = 1; bucket < firstRuns.length; bucket++) firstRuns[bucket] += firstRuns[bucket - 1];
        places = new int[INTS * firstRuns[firstRuns.length - 1]];
        int[] nextRuns = firstRuns.clone();
        for (Inbox.Segment segment : segments) place(segment, nextRuns);
    }

    /** If so, only {@link #read} can give the records. */
    public boolean anySpilled() {
        return spilled;
    }

    /** As {@link #concatenate}, for runs that may be on the disk. It empties the buffer first. */
    public int read(int first, int limit, int enoughBytes, Buffer out) {
        out.truncate(0);
        int run = first;
        for (; run < limit && out.size() < enoughBytes; run++) {
            int block = blockOf(run);
            int length = end(run) - from(run);
            if (block < firstFetched) out.add(blocks[block], from(run), length);
            else out.add(fetched.get(block - firstFetched).read(from(run), end(run)), 0, length);
        }
        return run;
    }

    public boolean isEmpty(int bucket) {
        return first(bucket) == first(bucket + 1);
    }

    /** Adds a bucket's records to a buffer, without their models. */
    public void concatenate(int bucket, Buffer out, Warmer warmer) {
        concatenate(first(bucket), first(bucket + 1), Integer.MAX_VALUE, false, out, warmer);
    }

    /**
     * Adds the runs from {@code first} on to a buffer, up to {@code limit} or until they have enough bytes, and returns the next run.
     * Each comes behind its model.
     */
    public int concatenate(int first, int limit, int enoughBytes, Buffer out, Warmer warmer) {
        return concatenate(first, limit, enoughBytes, true, out, warmer);
    }

    /** Adds a run's model to a buffer, unless that has it as its last already. Returns the last from then on. */
    @SuppressWarnings("ReferenceEquality")
    byte[] addModel(int run, byte[] last, Buffer out) {
        byte[] model = models[blockOf(run)];
        if (model == last || model == NO_MODEL) return last;
        out.add(model, 0, model.length);
        return model;
    }

    /** The runs are a little of each block, so all are fetched before any is copied. */
    private int concatenate(int first, int limit, int enoughBytes, boolean withModels, Buffer out, Warmer warmer) {
        int bytes = 0;
        int next = first;
        for (; next < limit && bytes < enoughBytes; next++) bytes = Math.addExact(bytes, end(next) - from(next));
        int warmed = Math.min(MAX_WARMED_BYTES, bytes / Math.max(1, next - first));
        for (int offset = 0; offset < warmed + warmed / 2; offset += Warmer.RANGE_BYTES)
            warmer.load(blocks, places, INTS * first, INTS * next, offset);
        out.reserve(bytes);
        byte[] model = NO_MODEL;
        for (int run = first; run < next; run++) {
            if (withModels) model = addModel(run, model, out);
            out.add(blocks[blockOf(run)], from(run), end(run) - from(run));
        }
        return next;
    }

    /** The number of a bucket's first run. Its last comes just before the next bucket's first. */
    public int first(int bucket) {
        return firstRuns[bucket];
    }

    /** In the first round, a number for the read task that made the run. It rises with the order of the tasks. */
    int taskOf(int run) {
        return fetched.isEmpty() ? blockOf(run) : 0;
    }

    private int blockOf(int run) {
        return places[INTS * run + BLOCK];
    }

    int from(int run) {
        return places[INTS * run + FROM];
    }

    int end(int run) {
        return places[INTS * run + END];
    }

    private void count(Inbox.Segment segment, BitSet partitions) {
        for (int run = 0; run < segment.runs(); run++) {
            int bucket = segment.bucket(run);
            if (!partitions.get(bucket >> 1))
                throw new IllegalStateException(
                        "a block holds records of partition " + (bucket >> 1) + ", which has no task here");
            firstRuns[bucket + 1]++;
        }
    }

    private void place(Inbox.Segment segment, int[] nextRuns) {
        int from = segment.from(0);
        for (int run = 0; run < segment.runs(); run++) {
            int at = INTS * nextRuns[segment.bucket(run)]++;
            places[at + BLOCK] = segment.block();
            places[at + FROM] = from;
            places[at + END] = from = segment.from(run + 1);
        }
    }
}
