package io.tidetable.gateway.limits;

import io.tidetable.client.ReadSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import org.jspecify.annotations.Nullable;

/** What a read counts against the limits before its rows have come, by the most that the schemas let them take. */
public final class ReadLoad {
    /** A row counts as one request in flight. Narrower rows count as one for so many bytes. */
    private static final int BYTES_PER_WEIGHT = 4 << 10;

    /** So that the rows of all requests in flight stay within what one client may have under way. */
    private static final int MIN_ROW_BYTES = 512;

    private static final long UNKNOWN = Long.MAX_VALUE / 2;

    private final @Nullable Tidetable client;
    private final ReadSet reads;
    private int counted;
    private long bytes;
    private boolean mayBeWide;
    private @Nullable Selection lastSelection;
    private long lastRowBytes;

    /** @param client null if there is none yet, so that any row may be wide */
    public ReadLoad(@Nullable Tidetable client, ReadSet reads) {
        this.client = client;
        this.reads = reads;
        countNewReads();
    }

    /** Call after reads were added to the set. */
    public void countNewReads() {
        for (; counted < reads.size(); counted++) {
            Selection selection = reads.selection(counted);
            mayBeWide |= !isNarrow(selection);
            bytes += Math.clamp(reads.keyLength(counted) + rowBytes(selection), MIN_ROW_BYTES, BYTES_PER_WEIGHT);
        }
    }

    /** A read whose rows turn out larger than this allows for is refused. */
    public int weight() {
        return (int) Math.ceilDiv(Math.min(bytes, GatewayLimits.ROWS_BYTES), BYTES_PER_WEIGHT);
    }

    /** Whether any one row may make a large reply. */
    public boolean mayBeWide() {
        return mayBeWide;
    }

    /** False too if the client's catalog lacks the table or a field. */
    public boolean isNarrow(Selection selection) {
        return rowBytes(selection) <= GatewayLimits.SMALL_REPLY_BYTES;
    }

    private long rowBytes(Selection selection) {
        if (client == null) return UNKNOWN;
        if (selection.equals(lastSelection)) return lastRowBytes;
        Tidetable job = client.connectedJobOf(selection.table());
        if (job == null) return UNKNOWN;
        lastSelection = selection;
        try {
            Schema chosen = selection.in(job.table(selection.table()));
            lastRowBytes =
                    chosen.declaredBytes() + (long) Long.BYTES * chosen.fields().size();
        } catch (UnknownNameException _) {
            lastRowBytes = UNKNOWN;
        }
        return lastRowBytes;
    }
}
