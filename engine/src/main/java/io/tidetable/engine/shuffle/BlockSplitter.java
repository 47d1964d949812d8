package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.engine.Routing;
import io.tidetable.engine.memory.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a read task's block among other owners than it was made for. It moves whole runs, and decodes no record. */
public final class BlockSplitter {
    private BlockSplitter() {}

    /** A block for each node, with no bytes for one that gets nothing. */
    public static List<byte[]> split(byte[] block, Routing routing) {
        List<ByteArrayOutputStream> parts = IntStream.range(0, routing.nodes())
                .mapToObj(_ -> new ByteArrayOutputStream(0))
                .toList();
        byte[] model = {};
        for (int at = 0; at < block.length; ) {
            var segment = new Inbox.Segment(0, block, at, Bytes.getInt(block, at + Integer.BYTES));
            at = segment.from(segment.runs());
            if (segment.bucket(0) == Outbox.MODEL_BUCKET) {
                model = Arrays.copyOfRange(block, segment.start(), at);
                continue;
            }
            byte[][] segments = split(segment, routing);
            for (int node = 0; node < segments.length; node++) {
                if (segments[node].length == 0) continue;
                if (parts.get(node).size() == 0) parts.get(node).writeBytes(model);
                parts.get(node).writeBytes(segments[node]);
            }
        }
        return parts.stream().map(ByteArrayOutputStream::toByteArray).toList();
    }

    private static byte[][] split(Inbox.Segment segment, Routing routing) {
        int[] nodeOf = routing.nodeOfPartition();
        int[] runs = new int[routing.nodes()];
        int[] recordBytes = new int[runs.length];
        for (int run = 0; run < segment.runs(); run++) {
            int node = nodeOf[segment.bucket(run) >> 1];
            runs[node]++;
            recordBytes[node] += segment.from(run + 1) - segment.from(run);
        }
        int version = Bytes.getInt(segment.bytes(), segment.start());
        byte[][] segments = new byte[runs.length][];
        int[] ends = new int[runs.length];
        for (int node = 0; node < runs.length; node++) {
            ends[node] = Outbox.HEADER_BYTES + runs[node] * Outbox.RUN_BYTES;
            segments[node] = new byte[runs[node] == 0 ? 0 : ends[node] + recordBytes[node]];
            if (runs[node] > 0) Bytes.putLong(segments[node], 0, Outbox.pair(version, runs[node]));
        }
        Arrays.fill(runs, 0);
        for (int run = 0; run < segment.runs(); run++) {
            int bucket = segment.bucket(run);
            int node = nodeOf[bucket >> 1];
            int from = segment.from(run);
            int length = segment.from(run + 1) - from;
            System.arraycopy(segment.bytes(), from, segments[node], ends[node], length);
            ends[node] += length;
            int entry = Outbox.HEADER_BYTES + runs[node]++ * Outbox.RUN_BYTES;
            Bytes.putLong(segments[node], entry, Outbox.pair(bucket, ends[node]));
        }
        return segments;
    }
}
