package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.frame.Resent;

/**
 * The stream that carries dead letters to be sent again, as a snapshot shows it. Its state says whether it is open. A resend
 * sends only letters from a snapshot in which the stream was open, and each batch fits only at the offset that its sender
 * expects. So whoever closes the stream knows that no letter from an earlier snapshot can be applied any more.
 */
public record ResendStream(long offset, Gate gate) {
    public static final String NAME = Resent.STREAM;

    /** Before the first resend. A stream that 0.6.0 last used has no state, and counts as closed too. */
    public static final ResendStream UNUSED = new ResendStream(0, new Gate(false, 0));

    private static final StoredCodec<Gate> CODEC = StoredCodec.of(Gate.class);

    /** @param since the offset at which the stream was last opened or closed */
    public record Gate(boolean open, long since) {}

    public static ResendStream in(Snapshot snapshot) {
        int source = snapshot.catalog().sourceIndex(Catalog.LETTER_SOURCE);
        return snapshot.streams().stream()
                .filter(stream -> stream.source() == source && stream.stream().equals(NAME))
                .map(stream -> new ResendStream(stream.nextOffset(), gateOf(stream.state())))
                .findFirst()
                .orElse(UNUSED);
    }

    public boolean isOpen() {
        return gate.open;
    }

    /** Whether it was open then, and has not been closed since. */
    public boolean isOpenSince(ResendStream earlier) {
        return isOpen() && gate.equals(earlier.gate);
    }

    /** Opens it if it is closed, and closes it if it is open, unless it has moved on. Only a new snapshot shows which. */
    public void toggle(Tidetable client) {
        var state = new StreamState(CODEC.encode(new Gate(!gate.open, offset)));
        var unused = send(client, new EventBatch(client.source(Catalog.LETTER_SOURCE)), state);
    }

    /** Returns false if the stream has moved on. Otherwise the next batch goes to {@link #after} these letters. */
    public boolean send(Tidetable client, EventBatch letters) {
        return send(client, letters, StreamState.NONE);
    }

    /** A batch covers one offset more than it has letters, because a node never trims such a batch to fit its stream. */
    public ResendStream after(EventBatch letters) {
        return new ResendStream(offset + letters.count() + 1, gate);
    }

    private boolean send(Tidetable client, EventBatch batch, StreamState state) {
        try {
            Reply.Committed answer = Futures.await(client.send(NAME, offset, after(batch).offset, batch, state));
            return gateOf(answer.state()).equals(gate);
        } catch (ConflictException | OverlapException moved) {
            return false;
        }
    }

    private static Gate gateOf(StreamState state) {
        return state.isEmpty() ? UNUSED.gate : CODEC.decode(state.bytes());
    }
}
