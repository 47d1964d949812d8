package io.tidetable.wire.batch;

import io.tidetable.wire.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * A stream whose offsets count events can take a {@link StreamState} only together with an event. So {@code ingest} keeps a later
 * state in the stream's <em>note</em>: a second stream, without events, which only those may move on who may move the first.
 */
public final class StreamNotes {
    private static final String SUFFIX = "#skipped-lines";

    /** The longest name of a stream that has a note. */
    public static final int SUBJECT_BYTES = Limits.STREAM_NAME_BYTES - SUFFIX.length();

    private StreamNotes() {}

    /** The name of that stream's note. It is empty if the stream's own name leaves no room. */
    public static Optional<String> noteOf(String stream) {
        return Optional.of(stream + SUFFIX)
                .filter(name -> name.getBytes(StandardCharsets.UTF_8).length <= Limits.STREAM_NAME_BYTES);
    }

    /** The stream whose note that is. It is empty for any other name. */
    public static Optional<String> subjectOf(String note) {
        return note.endsWith(SUFFIX)
                ? Optional.of(note.substring(0, note.length() - SUFFIX.length()))
                : Optional.empty();
    }
}
