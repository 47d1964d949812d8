package io.tidetable.engine.shuffle;

import io.tidetable.core.spi.spill.Block;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one record has made so far, if that was too much for memory. It counts only once the record has succeeded. */
public final class SpilledOutput {
    private record Segment(int node, Block block) {}

    private final int version;
    private final List<Segment> segments = new ArrayList<>(0);
    private long bytes;

    /** Null while it is in use, since the job's code may overflow the stack and leave it half sealed. */
    private @Nullable Outbox idlePart;

    public SpilledOutput(int version) {
        this.version = version;
    }

    public long bytes() {
        return bytes;
    }

    /** Moves an outbox's last records to the disk, a part at a time. */
    public void takeLast(Outbox outbox, int count, RoundBudget budget) {
        Outbox part = idlePart == null ? outbox.another() : idlePart;
        idlePart = null;
        for (int next = outbox.records() - count; next < outbox.records(); ) {
            next = part.copyFrom(outbox, next, budget.partBytes);
            bytes += part.bytes();
            List<byte[]> sealed = part.seal(version, budget.routing);
            for (int node = 0; node < sealed.size(); node++)
                if (sealed.get(node).length > 0) segments.add(new Segment(node, budget.spill(sealed.get(node))));
        }
        idlePart = part;
        outbox.dropLast(count);
    }

    /** Hands all to the round, behind what the round holds already. */
    public void commit(RoundBudget budget) {
        for (Segment segment : segments) budget.hold(segment.node, segment.block);
        drop();
    }

    public void drop() {
        segments.clear();
        bytes = 0;
    }
}
