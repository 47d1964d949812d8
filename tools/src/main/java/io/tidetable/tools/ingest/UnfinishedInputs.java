package io.tidetable.tools.ingest;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.FileIndex;
import io.tidetable.tools.text.Printable;
import java.io.IOException;
import java.util.HexFormat;

/**
 * The runs on standard input that have begun to send and have not ended, listed by their first event. Each run has a new stream, so
 * nothing else keeps a second try from applying the part that the first has committed.
 */
public record UnfinishedInputs(Tidetable client, Schema source, long firstEvent) {
    /** Starts the names of those runs' streams. */
    public static final String STREAM_KIND = "stdin";

    /**
     * Call it before any input's first events are sent, since a second try may name the file or a stream.
     *
     * @param isNew whether the user says that the input is not that of a listed run
     * @throws IOException if such a run had the same first event
     */
    public void refuseSecondTry(String stream, boolean isNew) throws IOException {
        FileIndex index = index();
        for (String entry : index.streams()) {
            if (!entry.startsWith(entryOf("")) || entry.equals(entryOf(stream))) continue;
            if (!isNew) throw refusal(entry.substring(entryOf("").length()));
            index = index.remove(entry);
        }
    }

    /** Lists the stream, before anything is sent to it. */
    public void begin(String stream) {
        index().add(entryOf(stream));
    }

    /** Call it once the stream has all of the input. */
    public void end(String stream) {
        index().remove(entryOf(stream));
    }

    private FileIndex index() {
        return Futures.await(FileIndex.ofUnfinishedInputs(client, source, firstEvent));
    }

    private String entryOf(String stream) {
        return HexFormat.of().toHexDigits(firstEvent) + ":" + stream;
    }

    private static IOException refusal(String stream) {
        return new IOException(Printable.printable("this input begins as that of a run which has not finished. Nothing"
                + " was applied, since what that run has committed would count twice. To send only the rest, add"
                + " --finished --stream " + stream + " or, if all events of this input are new, use --apply-whole."));
    }
}
