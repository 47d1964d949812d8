package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.memory.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks of one round, as {@link Outbox} made them. */
public final class Inbox {
    record Segment(int block, byte[] bytes, int start, int runs) {
        int bucket(int run) {
            return Bytes.getInt(bytes, start + Outbox.HEADER_BYTES + run * Outbox.RUN_BYTES);
        }

        /** Where that run starts, which after the last is the segment's end. */
        int from(int run) {
            int directory = Outbox.HEADER_BYTES + (run == 0 ? runs : run) * Outbox.RUN_BYTES;
            return start + (run == 0 ? directory : Bytes.getInt(bytes, start + directory - Integer.BYTES));
        }
    }

    private final byte[][] blocks;
    private final List<Block> fetched;
    private final BitSet partitions;
    private final List<Segment> records = new ArrayList<>();

    /** Segments with one run, in a negative bucket, which no partition has. */
    private final List<Segment> announcements = new ArrayList<>();

    private final List<Segment> models = new ArrayList<>();

    private @Nullable Runs runs;

    /**
     * @param fetched one segment each. In the first round they are all of one read task.
     * @param partitions those that have a task here
     */
    public Inbox(List<byte[]> blocks, List<Block> fetched, int version, BitSet partitions) {
        this.fetched = fetched;
        this.blocks = blocks.toArray(byte[][]::new);
        this.partitions = partitions;
        for (int block = 0; block < blocks.size(); block++) {
            byte[] bytes = this.blocks[block];
            for (int at = 0; at < bytes.length; ) {
                if (Bytes.getInt(bytes, at) != version)
                    throw new IllegalStateException(
                            "job version " + version + " got a block of version " + Bytes.getInt(bytes, at));
                Segment segment = new Segment(block, bytes, at, Bytes.getInt(bytes, at + Integer.BYTES));
                int bucket = segment.bucket(0);
                (bucket >= 0 ? records : bucket == Outbox.MODEL_BUCKET ? models : announcements).add(segment);
                at = segment.from(segment.runs);
            }
        }
    }

    public List<ByteBuffer> announcements(int bucket) {
        return announcements.stream()
                .filter(segment -> segment.bucket(0) == bucket)
                .map(segment -> ByteBuffer.wrap(segment.bytes)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .position(segment.from(0)))
                .toList();
    }

    /** The first worker that asks works them out, which would take too long on the protocol thread. */
    public synchronized Runs runs() {
        if (runs != null) return runs;
        byte[][] all = Arrays.copyOf(blocks, blocks.length + fetched.size());
        List<Segment> segments = new ArrayList<>(records);
        for (int block = blocks.length; block < all.length; block++) {
            all[block] = inMemory(fetched.get(block - blocks.length));
            segments.add(new Segment(block, all[block], 0, Bytes.getInt(all[block], Integer.BYTES)));
        }
        runs = new Runs(all, modelsByBlock(all.length), fetched, segments, partitions);
        return runs;
    }

    /** Equal models are one array, so that a partition's input seldom needs more than one. */
    private byte[][] modelsByBlock(int count) {
        byte[][] byBlock = new byte[count][];
        Arrays.fill(byBlock, Runs.NO_MODEL);
        Map<ByteBuffer, byte[]> distinct = new HashMap<>();
        for (Segment segment : models) {
            byte[] model = Arrays.copyOfRange(segment.bytes, segment.from(0), segment.from(1));
            byBlock[segment.block] = distinct.computeIfAbsent(ByteBuffer.wrap(model), ByteBuffer::array);
        }
        return byBlock;
    }

    /** Of a spilled segment, only the directory. */
    private static byte[] inMemory(Block segment) {
        if (!segment.isSpilled()) return segment.read();
        int runs = Bytes.getInt(segment.read(0, Outbox.HEADER_BYTES), Integer.BYTES);
        return segment.read(0, Outbox.HEADER_BYTES + runs * Outbox.RUN_BYTES);
    }
}
