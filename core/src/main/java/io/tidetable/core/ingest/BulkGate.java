package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps bulk input at its senders while any node's checkpoints are behind. Its lineage would otherwise fill the disks. */
final class BulkGate {
    /** Each stream still gets one batch in so often, since a sender gives up if nothing commits for long. */
    private static final Duration TURN = Duration.ofSeconds(10);

    private final Context context;
    private final Set<StreamId> hadTurn = new HashSet<>();
    private List<String> behind = List.of();
    private long turnNanos;

    BulkGate(Context context) {
        this.context = context;
        turnNanos = context.now();
    }

    /** Call at each tick. */
    void follow(List<String> checkpointsBehind) {
        behind = checkpointsBehind;
        if (context.now() - turnNanos < TURN.toNanos()) return;
        turnNanos = context.now();
        hadTurn.clear();
    }

    /** For a bulk batch with new events. */
    boolean passes(Request.Produce batch, StreamPosition position) {
        return behind.isEmpty() || (batch.from() <= position.next() && hadTurn.add(position.stream()));
    }

    Reply.Refused refusal(long id) {
        return new Reply.Refused(id, Refusal.BUSY, "bulk input must wait for the checkpoints of " + behind);
    }
}
