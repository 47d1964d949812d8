package io.tidetable.tools.ingest;

import io.tidetable.client.Schema;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Spool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * How a file begins.
 *
 * @param hashes last that of its first event. Before it come those of a few bad lines above that event, since such a line
 *     may have been the first event until a deploy raised a bound. Empty if the file has no record.
 * @param firstLine the text by which 0.6.0 listed the file
 */
record Opening(List<Long> hashes, String firstLine) {
    private static final int MAX_BAD_LINES = 16;

    static Opening of(EventInput input, Schema source) throws IOException {
        boolean skipping = input.skipsBadLines();
        List<Long> hashes = new ArrayList<>();
        var listener = new LineListener() {
            private boolean enough;

            @Override
            public void event(long line, long hash, long skippedBefore) {
                if (!enough) hashes.add(hash);
                enough = true;
            }

            @Override
            public void passedOver(long line, long hash) {
                if (!enough && hashes.size() < MAX_BAD_LINES) hashes.add(hash);
                enough |= !skipping;
            }

            @Override
            public boolean hasEnough() {
                return enough;
            }
        };
        try (Spool spool = new Spool(source)) {
            return new Opening(hashes, input.tryOut(spool, 0, listener).firstLine());
        }
    }

    long firstEvent() {
        return hashes.getLast();
    }
}
