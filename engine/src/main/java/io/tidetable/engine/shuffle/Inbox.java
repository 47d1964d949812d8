package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Warmer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The blocks of one round, as {@link Outbox} made them. They are sorted already, so each slice picks out its own runs. */
public final class Inbox {
    private static final int MAX_WARMED_BYTES = 256 << 10;

    /** Where one bucket's records lie, in the order of the blocks. */
    public static final class Runs {
        private final Longs entries = new Longs();
        private int bytes;

        public int count() {
            return entries.size() / 2;
        }

        public int bytes() {
            return bytes;
        }

        public int block(int run) {
            return (int) entries.get(2 * run);
        }

        public int from(int run) {
            return (int) (entries.get(2 * run + 1) >>> 32);
        }

        public int end(int run) {
            return (int) entries.get(2 * run + 1);
        }

        public void clear() {
            entries.truncate(0);
            bytes = 0;
        }

        private void add(int block, int from, int end) {
            entries.addPair(block, (long) from << 32 | end);
            bytes = Math.addExact(bytes, end - from);
        }
    }

    private record Segment(int block, byte[] bytes, int start, int runs) {
        int bucket(int run) {
            return Bytes.getInt(bytes, start + Outbox.HEADER_BYTES + run * Outbox.RUN_BYTES);
        }

        /** Where that run starts, which after the last is the segment's end. */
        int from(int run) {
            int directory = Outbox.HEADER_BYTES + (run == 0 ? runs : run) * Outbox.RUN_BYTES;
            return start + (run == 0 ? directory : Bytes.getInt(bytes, start + directory - Integer.BYTES));
        }

        int firstRunFrom(int bucket) {
            int low = 0;
            for (int high = runs; low < high; ) {
                int middle = (low + high) >>> 1;
                if (bucket(middle) < bucket) low = middle + 1;
                else high = middle;
            }
            return low;
        }
    }

    private final List<byte[]> blocks;
    private final List<Segment> segments = new ArrayList<>();

    public Inbox(List<byte[]> blocks, int version) {
        this.blocks = List.copyOf(blocks);
        for (int block = 0; block < blocks.size(); block++) {
            byte[] bytes = block(block);
            for (int at = 0; at < bytes.length; ) {
                if (Bytes.getInt(bytes, at) != version)
                    throw new IllegalStateException(
                            "job version " + version + " got a block of version " + Bytes.getInt(bytes, at));
                Segment segment = new Segment(block, bytes, at, Bytes.getInt(bytes, at + Integer.BYTES));
                segments.add(segment);
                at = segment.from(segment.runs);
            }
        }
    }

    public byte[] block(int block) {
        return blocks.get(block);
    }

    /** Adds the runs of the buckets from {@code first} up to {@code limit}, each to what {@code runsOf} gives for its bucket. */
    public void pick(int first, int limit, IntFunction<Runs> runsOf, Warmer warmer) {
        for (Segment segment : segments) {
            int run = segment.firstRunFrom(first);
            int start = segment.from(run);
            int from = start;
            for (; run < segment.runs && segment.bucket(run) < limit; run++) {
                int end = segment.from(run + 1);
                runsOf.apply(segment.bucket(run)).add(segment.block, from, end);
                from = end;
            }
            // In one sweep, since they will be copied a little from each block at a time.
            warmer.load(segment.bytes, start, Math.min(from, start + MAX_WARMED_BYTES / segments.size()));
        }
    }
}
