package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;

/**
 * Where the stream stands that carries dead letters to be sent again. It is open at an odd offset, and a resend sends only
 * letters from a snapshot in which it was open. A batch keeps it open, and fits only at the offset that its sender expects.
 * So whoever closes the stream knows that no letter from an earlier snapshot can be applied any more.
 */
public record ResendStream(long offset) {
    public static final String NAME = Catalog.RESEND_PREFIX + "again";

    /** More than a batch has events. A node cuts a batch to fit its stream only if each offset has an event. */
    private static final long OFFSETS_PER_BATCH = 1 << 24;

    public static ResendStream in(Snapshot snapshot) {
        int source = snapshot.catalog().sourceIndex(Catalog.LETTER_SOURCE);
        return new ResendStream(snapshot.streams().stream()
                .filter(stream -> stream.source() == source && stream.stream().equals(NAME))
                .mapToLong(Reply.StreamOffset::nextOffset)
                .findFirst()
                .orElse(0));
    }

    public boolean isOpen() {
        return offset % 2 == 1;
    }

    /** Whether it was open then, and has not been closed since. */
    public boolean isOpenSince(ResendStream earlier) {
        return isOpen() && (offset - earlier.offset) % OFFSETS_PER_BATCH == 0;
    }

    /** Opens it if it is closed, and closes it if it is open, unless it has moved on. Only a new snapshot shows which. */
    public void toggle(Tidetable client) {
        var unused = send(client, 1, new EventBatch(client.source(Catalog.LETTER_SOURCE)));
    }

    /** Returns false if the stream has moved on. Otherwise the next batch goes to {@link #next}. */
    public boolean send(Tidetable client, EventBatch letters) {
        return send(client, OFFSETS_PER_BATCH, letters);
    }

    public ResendStream next() {
        return new ResendStream(offset + OFFSETS_PER_BATCH);
    }

    private boolean send(Tidetable client, long offsets, EventBatch batch) {
        try {
            Futures.await(client.send(NAME, offset, offset + offsets, batch));
            return true;
        } catch (ConflictException | OverlapException moved) {
            return false;
        }
    }
}
