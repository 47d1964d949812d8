package io.tidetable.core.message;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.StreamState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A commit's input as it is sent to members, who hold the state that it was made for. The controller sends this to
 * every node for every busy stream, so it leaves out what that state tells: names and starting offsets.
 *
 * <pre>
 * stream: its number + 1, or 0, source and name | count of spans * 8, + 4 with an owner, + 2 with batches, + 1 with a time | spans
 *         | length of its new state | state | time | count of batches | their spans | new owner
 * time:   its newest time | when it was seen | when it was reported late
 * span:   its overlap with what came before | length | checksum + 1
 * </pre>
 */
final class PackedInput {
    private PackedInput() {}

    static byte[] pack(List<Decision.Consumed> input, ClusterState before) {
        Varints out = new Varints();
        for (Decision.Consumed consumed : input) {
            StreamId stream = consumed.stream();
            int number = before.streamNumber(stream);
            out.add(number + 1L);
            if (number < 0) out.add(stream.source()).add(stream.name().getBytes(StandardCharsets.UTF_8));
            StreamTime time = consumed.time();
            List<Span> batches = consumed.batches();
            out.add(8L * consumed.spans().size()
                    + (consumed.owner().isEmpty() ? 0 : 4)
                    + (batches.isEmpty() ? 0 : 2)
                    + (time.isKnown() ? 1 : 0));
            long next = before.stream(stream).next();
            pack(consumed.spans(), next, out);
            out.add(consumed.state().bytes());
            if (time.isKnown())
                out.add(time.newestMillis()).add(time.seenMillis()).add(time.reportedLateMillis());
            if (!batches.isEmpty()) pack(batches, next, out.add(batches.size()));
            if (!consumed.owner().isEmpty()) out.add(consumed.owner().getBytes(StandardCharsets.UTF_8));
        }
        return out.toBytes();
    }

    private static void pack(List<Span> spans, long start, Varints out) {
        long next = start;
        for (Span span : spans) {
            out.add(next - span.from()).add(span.to() - span.from()).add(span.checksum() + 1);
            next = span.to();
        }
    }

    private static List<Span> spans(PackedReader in, int count, long start) {
        List<Span> spans = new ArrayList<>();
        for (long next = start; spans.size() < count; ) {
            long from = next - in.varint();
            next = from + in.varint();
            spans.add(new Span(from, next, in.varint() - 1));
        }
        return spans;
    }

    static List<Decision.Consumed> unpack(byte[] bytes, ClusterState before) {
        List<Decision.Consumed> input = new ArrayList<>();
        for (PackedReader in = new PackedReader(bytes, 0, bytes.length); in.hasMore(); ) {
            int number = (int) in.varint() - 1;
            StreamPosition position = number < 0
                    ? before.stream(newStream(in, bytes))
                    : before.streams().get(number);
            int head = (int) in.varint();
            List<Span> spans = spans(in, head / 8, position.next());
            var state = new StreamState(counted(in, bytes));
            StreamTime time = head % 2 == 0 ? StreamTime.NONE : new StreamTime(in.varint(), in.varint(), in.varint());
            List<Span> batches = (head & 2) == 0 ? List.of() : spans(in, in.length(), position.next());
            String owner = (head & 4) == 0 ? "" : new String(counted(in, bytes), StandardCharsets.UTF_8);
            input.add(new Decision.Consumed(position.stream(), spans, state, time, batches, owner));
        }
        return input;
    }

    private static StreamId newStream(PackedReader in, byte[] bytes) {
        int source = (int) in.varint();
        return new StreamId(source, new String(counted(in, bytes), StandardCharsets.UTF_8));
    }

    private static byte[] counted(PackedReader in, byte[] bytes) {
        int length = in.length();
        int start = in.skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }
}
