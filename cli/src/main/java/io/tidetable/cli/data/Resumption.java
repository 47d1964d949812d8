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
    static final String ADVICE = ". Nothing was applied. If an earlier run skipped other lines or had other"
            + " options, use those, and send the skipped lines from a file of their own. If the events are the same,"
            + " go on with --assume-same. To apply the whole input, give --stream a new name.";
    static final String UNCLEAR_OFFSET = ". Nothing was applied. --assume-same cannot tell where to go on, since some"
            + " of the first lines break a bound or lack a key, and an earlier run may have taken them or skipped them."
            + " Send the new lines from a file of their own.";

    /**
     * @param advice ends the message of a refusal
     * @return how many events are passed over without proof. Earlier releases kept no checksum of a whole stream.
     */
    long check(Tidetable client, Spool spool, String advice) throws IOException {
        if (committed == 0 || (!named && !skipping && committed >= spool.records())) return 0;
        try {
            spool.compareEvents(client, stream, committed);
            return 0;
        } catch (ConflictException e) {
            throw refusal("holds other events", advice, e);
        } catch (OverlapException e) {
            if (e.differs()) throw refusal("holds other events", advice, e);
            boolean growsPlainly = named && !skipping && committed < spool.records();
            if (growsPlainly || committed == spool.records()) return e.to() - e.from();
            throw refusal("may hold other events", advice, e);
        }
    }

    private IOException refusal(String problem, String advice, Exception cause) {
        return new UnfitInputException(
                DataCommand.printable("stream '" + stream + "' " + problem + " (its next offset is " + committed + "): "
                                + cause.getMessage())
                        + advice,
                cause);
    }
}
