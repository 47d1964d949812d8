package io.tidetable.consensus.net;

import java.io.IOException;
import java.time.Duration;

/** Makes one call to another node's control port. Every call is safe to repeat. */
public interface Dialer {
    /** @param timeout the longest silence to wait through */
    byte[] call(String address, Kind kind, byte[] body, Duration timeout) throws IOException;
}
