package io.tidetable.tools.ingest;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamNotes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A stream that is given by its name, and not found by a file's path and bytes.
 *
 * @param note where its {@linkplain StreamNotes note} stands. That note's state holds until the stream takes another event.
 */
public record NamedStream(Reply.StreamOffset position, Optional<Reply.StreamOffset> note) {
    public static NamedStream read(Tidetable client, String source, String name) {
        var note = StreamNotes.noteOf(name).map(noteName -> client.stream(source, noteName));
        return new NamedStream(Futures.await(client.stream(source, name)), note.map(Futures::await));
    }

    /** Whether the input is compared with something before it is checked, and so is read twice. */
    public boolean hasPast() {
        return position.nextOffset() > 0
                || note.filter(each -> each.nextOffset() > 0).isPresent();
    }

    public Start start(Tidetable client, Schema source, EventInput input, Resumption.Trust trust) throws IOException {
        String name = position.stream();
        long offset = position.nextOffset();
        List<Survey> surveys = Stream.concat(note.stream(), Stream.of(position))
                .map(holder -> new Reply.StreamOffset(position.source(), name, offset, holder.state()))
                .flatMap(remembered -> FileState.of(remembered).stream())
                .map(state -> new Survey(name, state))
                .toList();
        Survey.take(surveys, input, source);
        for (Survey survey : surveys) if (survey.isSameFile()) return survey.start();
        Start start = offset == 0 ? Start.ofNew(name) : new Resumption(client, source, input, name, offset).find(trust);
        if (trust != Resumption.Trust.ASSUMED && !start.isPastAll() && !surveys.isEmpty())
            SkippedLines.refuseIfEdited(surveys.getFirst().state, start.after());
        return start;
    }
}
