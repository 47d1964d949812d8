package io.tidetable.kafka.upgrade;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;

/** Release 0.6.0 counted the starts that a sink had used as the offset of a stream without events. */
public final class ReleasedSinkStarts {
    private ReleasedSinkStarts() {}

    public static long used(Tidetable cluster, String output) {
        return Futures.await(cluster.position(Catalog.LETTER_SOURCE, "sink-starts:" + output));
    }
}
