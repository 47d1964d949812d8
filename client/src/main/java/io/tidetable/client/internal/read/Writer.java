package io.tidetable.client.internal.read;

import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Request;

/**
 * An account whose acknowledged updates of a row a read must show.
 *
 * @param orStale whether a stale answer will do from an owner that is cut off, and so may not know of them all
 */
public record Writer(String account, boolean orStale) {
    ReadOptions options() {
        return new ReadOptions(ReadOptions.Copy.OWNER, updates(), account);
    }

    Request.Read request(Request.Read read) {
        return read.showing(updates(), account);
    }

    private ReadOptions.Updates updates() {
        return orStale ? ReadOptions.Updates.OWN_OR_STALE : ReadOptions.Updates.OWN;
    }
}
