package io.tidetable.core.log;

import io.tidetable.core.member.Context;
import io.tidetable.core.port.Journal;
import io.tidetable.core.port.Peer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The way into the journal. Owners start their rounds together, so their appends reach an heir within a moment of each
 * other. While several are sending, the first waits for that moment, and one sync takes them all.
 */
final class JournalGate {
    /** The moment, as a part of a round. */
    private static final int ROUND_DIVISOR = 10;

    private record Write(byte[] record, Runnable synced) {}

    private final Context context;
    private final Journal journal;
    private final long roundNanos;
    private final List<Write> waiting = new ArrayList<>();
    private @Nullable Peer lastOwner;
    private long lastNanos;

    JournalGate(Context context) {
        this.context = context;
        journal = context.ports().journal();
        roundNanos = context.tuning().updateLinger().toNanos();
    }

    void append(Peer owner, byte[] record, Runnable synced) {
        long now = context.now();
        boolean company = lastOwner != null && !owner.equals(lastOwner) && now - lastNanos < roundNanos;
        lastOwner = owner;
        lastNanos = now;
        waiting.add(new Write(record, synced));
        if (waiting.size() > 1) return;
        if (company) context.host().after(roundNanos / ROUND_DIVISOR, this::open);
        else open();
    }

    /** Replaces all that came before, what still waits included. */
    void snapshot(byte[] record) {
        open();
        journal.snapshot(record);
    }

    private void open() {
        waiting.forEach(write -> journal.append(write.record, write.synced));
        waiting.clear();
    }
}
