package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Tidetable;
import java.io.IOException;

/**
 * Makes sure that an input starts with the events that its stream already has, before the rest is sent. Even one file
 * may not: an offset counts events, and another option or job can make an event of a line that was skipped. Going on
 * by the count alone would then lose some lines and apply others twice.
 *
 * @param named whether the stream's name is not that of the input's content, as when the user chose it
 * @param skipping whether bad lines are being skipped or excused, so that an earlier run may have taken others
 */
record Resumption(String stream, long committed, boolean named, boolean skipping) {
    private static final String ADVICE = ". Nothing was applied. If an earlier run skipped other lines or had other"
            + " options, use those, and send the skipped lines from a file of their own. If the events are the same,"
            + " go on with --assume-same. To apply the whole input, give --stream a new name.";

    /** Returns how many events are passed over without proof. Earlier releases kept no checksum of a whole stream. */
    long check(Tidetable client, Spool spool) throws IOException {
        if (committed == 0 || (!named && !skipping && committed >= spool.records())) return 0;
        try {
            spool.compareEvents(client, stream, committed);
            return 0;
        } catch (ConflictException e) {
            throw refusal("holds other events", e);
        } catch (OverlapException e) {
            if (e.differs()) throw refusal("holds other events", e);
            boolean growsPlainly = named && !skipping && committed < spool.records();
            if (growsPlainly || committed == spool.records()) return e.to() - e.from();
            throw refusal("may hold other events", e);
        }
    }

    private IOException refusal(String problem, Exception cause) {
        return new UnfitInputException(
                DataCommand.printable("stream '" + stream + "' " + problem + " (its next offset is " + committed + "): "
                                + cause.getMessage())
                        + ADVICE,
                cause);
    }
}
