package io.tidetable.wire.batch;

import io.tidetable.wire.codec.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A few bytes that a stream's sender keeps with the stream, such as where it stands in a file. The cluster does not read
 * them. A batch sets them in the same commit that moves the stream to the batch's end, and they stay until another batch
 * sets them.
 */
public record StreamState(byte[] bytes) {
    public static final int MAX_BYTES = 1024;

    /** The state of a stream that has never been given one. In a batch it leaves the stream's state as it is. */
    public static final StreamState NONE = new StreamState(new byte[0]);

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** The stream's state after a batch that carries that one. */
    public StreamState then(StreamState later) {
        return later.isEmpty() ? this : later;
    }

    /** @throws MalformedException if a batch of that many offsets may not carry this state */
    public void check(long offsets) {
        if (bytes.length > MAX_BYTES)
            throw new MalformedException("a stream's state takes at most " + MAX_BYTES + " bytes, not " + bytes.length);
        if (!isEmpty() && offsets == 0)
            throw new MalformedException("a batch that sets a stream's state must cover at least one offset");
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StreamState state && Arrays.equals(bytes, state.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "state:" + HexFormat.of().formatHex(bytes);
    }
}
