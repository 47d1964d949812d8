package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * For each stage and source, the batch time up to which its letters have been sent again. A letter from before then has
 * been imported since, and so may be a copy of one that was applied. Each mark is the position of a stream with no events.
 */
final class ResendMarks {
    private static final int OFFSET_BITS_PER_MILLI = 20;

    private record StreamId(String source, String name) {}

    private final String name;
    private final Map<StreamId, Long> positions = new HashMap<>();

    /** @param name under another name, nothing has been sent */
    ResendMarks(Snapshot snapshot, String name) {
        this.name = name;
        for (Reply.StreamOffset stream : snapshot.streams())
            positions.put(
                    new StreamId(
                            snapshot.catalog().sources().get(stream.source()).name(), stream.stream()),
                    stream.nextOffset());
    }

    /** Where the stream stood that carries the letters themselves. */
    long position(String stream) {
        return positions.getOrDefault(new StreamId(Catalog.LETTER_SOURCE, stream), 0L);
    }

    /**
     * Earlier releases sent letters through their own source, at offsets made from their times, and removed them only
     * afterwards. A letter that such a run has passed and left is in the same doubt as an imported one.
     */
    boolean mayHaveBeenSent(DeadLetter letter) {
        long earlier = positions.getOrDefault(new StreamId(letter.taker(), name + "-" + letter.stage()), 0L);
        // Marks once had names that could be closed.
        long marked = Math.max(position(streamOf(letter)), position(Catalog.RESEND_STREAM + "-" + origin(letter)));
        long passed = Math.max(earlier, marked);
        return passed > 0 && letter.timeMillis() <= (passed - 1) >> OFFSET_BITS_PER_MILLI;
    }

    /** Notes that all letters of this one's stage and source have been sent, up to and including its time. */
    void advanceTo(Tidetable client, DeadLetter letter) {
        String stream = streamOf(letter);
        long to = (letter.timeMillis() + 1) << OFFSET_BITS_PER_MILLI;
        if (to <= position(stream)) return;
        try {
            Futures.await(
                    client.send(stream, position(stream), to, new EventBatch(client.source(Catalog.LETTER_SOURCE))));
        } catch (ConflictException | OverlapException _) {
            // Another run has moved the mark meanwhile.
        }
    }

    private String streamOf(DeadLetter letter) {
        return Catalog.RESEND_PREFIX + origin(letter);
    }

    private String origin(DeadLetter letter) {
        String own = name.equals(Catalog.RESEND_STREAM) ? "" : " as " + name;
        return letter.stage() + " of " + letter.taker() + own;
    }
}
