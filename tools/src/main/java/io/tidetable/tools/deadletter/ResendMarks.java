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
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.kind.StreamKind;
import java.util.HashMap;
import java.util.Map;

/**
 * For each stage and source, the batch time up to which its letters have been sent again. A letter from before then has
 * been imported since, and so may be a copy of one that was applied. Each mark is the state of a stream with no events.
 */
public final class ResendMarks {
    private static final StoredCodec<Mark> CODEC = StoredCodec.of(Mark.class);

    /**
     * @param triedThroughMillis some letters up to this time may have been sent too, by a run that kept others or was cut short
     * @param imports the {@link #imports} when those were tried. Until that changes, any of them that is still there has not been sent.
     */
    record Mark(
            long sentThroughMillis,
            @Since(Format.V7) long triedThroughMillis,
            @Since(Format.V7) long imports) {}

    private record StreamId(String source, String name) {}

    private final String name;

    /** A hash of all streams that have imported letters, with their offsets. */
    private final long imports;

    private final boolean hasForeignLetters;

    private final Map<StreamId, Reply.StreamOffset> streams = new HashMap<>();

    /** @param name under another name, nothing has been sent */
    public ResendMarks(Snapshot snapshot, String name) {
        this.name = name;
        for (Reply.StreamOffset stream : snapshot.streams())
            streams.put(
                    new StreamId(
                            snapshot.catalog().sources().get(stream.source()).name(), stream.stream()),
                    stream);
        imports = streams.entrySet().stream()
                .filter(stream -> importsLetters(stream.getKey()))
                .mapToLong(stream -> (31L * stream.getKey().name.hashCode() | 1)
                        * stream.getValue().nextOffset())
                .sum();
        hasForeignLetters = streams.keySet().stream()
                .anyMatch(stream -> importsLetters(stream) || StreamKind.of(stream.name) == StreamKind.RESTORE);
    }

    /** Whether a restore or an import may have brought letters from another cluster. */
    public boolean hasForeignLetters() {
        return hasForeignLetters;
    }

    private static boolean importsLetters(StreamId stream) {
        return stream.source.equals(Catalog.LETTER_SOURCE)
                && switch (StreamKind.of(stream.name)) {
                    case ORDINARY, KAFKA_SOURCE, FEED -> true;
                    case RESEND, EARLIER_RESEND, RESTORE, KAFKA_SINK -> false;
                };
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
        Reply.StreamOffset stream = stream(Catalog.LETTER_SOURCE, streamOf(letter));
        if (!passes(stream, letter))
            replace(client, stream, new Mark(letter.timeMillis(), markIn(stream).triedThroughMillis, imports));
    }

    /** Call before any letter of this one's stage and source is sent, up to its time. Returns false if another run got in between. */
    public boolean announce(Tidetable client, DeadLetter letter) {
        Reply.StreamOffset stream = stream(Catalog.LETTER_SOURCE, streamOf(letter));
        Mark mark = markIn(stream);
        return letter.timeMillis() <= mark.triedThroughMillis
                || replace(client, stream, new Mark(mark.sentThroughMillis, letter.timeMillis(), imports));
    }

    /** Returns false if another run has moved the mark meanwhile. */
    private static boolean replace(Tidetable client, Reply.StreamOffset stream, Mark mark) {
        var none = new EventBatch(client.source(Catalog.LETTER_SOURCE));
        try {
            Futures.await(client.send(
                    stream.stream(),
                    stream.nextOffset(),
                    stream.nextOffset() + 1,
                    none,
                    new StreamState(CODEC.encode(mark))));
            return true;
        } catch (ConflictException | OverlapException _) {
            return false;
        }
    }

    private boolean passes(Reply.StreamOffset stream, DeadLetter letter) {
        return letter.timeMillis() <= markIn(stream).sentThroughMillis;
    }

    /** An import since the mark was made puts all letters that were tried in doubt. */
    private Mark markIn(Reply.StreamOffset stream) {
        if (stream.state().isEmpty())
            return new Mark(ReleasedResendMarks.sentThroughMillis(stream).orElse(Long.MIN_VALUE), 0, imports);
        Mark mark = CODEC.decode(stream.state().bytes());
        return mark.imports == imports
                ? mark
                : new Mark(Math.max(mark.sentThroughMillis, mark.triedThroughMillis), 0, imports);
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
