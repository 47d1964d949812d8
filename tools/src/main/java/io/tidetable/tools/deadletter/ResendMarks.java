package io.tidetable.tools.deadletter;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.upgrade.ReleasedResendMarks;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import java.util.HashMap;
import java.util.Map;

/**
 * For each stage and source, the batch time up to which its letters have been sent again. A letter from before then has
 * been imported since, and so may be a copy of one that was applied. Each mark is the state of a stream with no events.
 */
public final class ResendMarks {
    private static final StoredCodec<Mark> CODEC = StoredCodec.of(Mark.class);

    record Mark(long sentThroughMillis) {}

    private record StreamId(String source, String name) {}

    private final String name;
    private final Map<StreamId, Reply.StreamOffset> streams = new HashMap<>();

    /** @param name under another name, nothing has been sent */
    public ResendMarks(Snapshot snapshot, String name) {
        this.name = name;
        for (Reply.StreamOffset stream : snapshot.streams())
            streams.put(
                    new StreamId(
                            snapshot.catalog().sources().get(stream.source()).name(), stream.stream()),
                    stream);
    }

    /**
     * Two more streams may hold a mark. Early releases sent letters through the letters' own source, at offsets made from
     * their times, and removed them only afterwards. A letter that such a run has passed and left is in the same doubt as
     * an imported one. Later, marks had names that could be closed.
     */
    public boolean mayHaveBeenSent(DeadLetter letter) {
        return passes(stream(Catalog.LETTER_SOURCE, streamOf(letter)), letter)
                || passes(stream(letter.taker(), name + "-" + letter.stage()), letter)
                || passes(stream(Catalog.LETTER_SOURCE, Catalog.RESEND_STREAM + "-" + origin(letter)), letter);
    }

    /** Notes that all letters of this one's stage and source have been sent, up to and including its time. */
    public void advanceTo(Tidetable client, DeadLetter letter) {
        Reply.StreamOffset mark = stream(Catalog.LETTER_SOURCE, streamOf(letter));
        if (passes(mark, letter)) return;
        var state = new StreamState(CODEC.encode(new Mark(letter.timeMillis())));
        var none = new EventBatch(client.source(Catalog.LETTER_SOURCE));
        try {
            Futures.await(client.send(mark.stream(), mark.nextOffset(), mark.nextOffset() + 1, none, state));
        } catch (ConflictException | OverlapException _) {
            // Another run has moved the mark meanwhile.
        }
    }

    private static boolean passes(Reply.StreamOffset mark, DeadLetter letter) {
        long sentThroughMillis = mark.state().isEmpty()
                ? ReleasedResendMarks.sentThroughMillis(mark).orElse(Long.MIN_VALUE)
                : CODEC.decode(mark.state().bytes()).sentThroughMillis();
        return letter.timeMillis() <= sentThroughMillis;
    }

    private Reply.StreamOffset stream(String source, String stream) {
        return streams.getOrDefault(new StreamId(source, stream), new Reply.StreamOffset(0, stream, 0));
    }

    private String streamOf(DeadLetter letter) {
        return Catalog.RESEND_PREFIX + origin(letter);
    }

    private String origin(DeadLetter letter) {
        String own = name.equals(Catalog.RESEND_STREAM) ? "" : " as " + name;
        return letter.stage() + " of " + letter.taker() + own;
    }
}
