package io.tidetable.gateway.limits;

import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Limits;
import java.time.Duration;

/** The limits that docs/http.md and docs/redis.md state. Together they cap the gateway's memory. */
public final class GatewayLimits {
    /** For each of the two ports, unless a setting gives another number. */
    public static final int CONNECTIONS = 4096;

    /** So many more may be open for a moment, in case they are probes or ask for metrics or the status. */
    public static final int PROBE_CONNECTIONS = 64;

    /** A read counts as {@link ReadLoad} says. */
    public static final int IN_FLIGHT = 16_384;

    /** Past this a connection's requests wait their turn, and nothing is refused. */
    public static final int IN_FLIGHT_PER_CONNECTION = 128;

    /**
     * For all replies together that wait behind an earlier request of their connection. Past this each connection runs one
     * request at a time, and nothing is refused. Those in flight may still join them.
     */
    public static final int WAITING_REPLIES = 8192;

    /** For all rows that are being fetched and may be wide. Past this a connection reads them one request at a time, and nothing is refused. */
    public static final int WIDE_READS = 256;

    /** Of the requests that wait to start on a connection that posts events. Past this it is not read, and nothing is refused. */
    public static final int READ_AHEAD_BYTES_PER_CONNECTION = 1 << 20;

    /** The same, for all connections together. */
    public static final int READ_AHEAD_BYTES = 8 << 20;

    /** For all watches together, as {@link Watchers} counts them. */
    public static final int WATCHED_ROWS = 20_000;

    public static final int HEADER_BYTES = 16 << 10;
    public static final int REQUEST_BYTES = 2 << 20;
    public static final int EVENTS_BYTES = 8 << 20;

    /** Of the rows that one read returns, as stored. */
    public static final int ROWS_BYTES = 8 << 20;

    /** Up to this size a request is parsed on a network thread, and does not count against {@link #UPLOAD_BYTES}. */
    public static final int SMALL_REQUEST_BYTES = 8 << 10;

    /** For all large requests together, from their first byte until their answer. */
    public static final long UPLOAD_BYTES = 64L << 20;

    /** Up to this size rows are formatted on a network thread, and do not count against {@link #LARGE_REPLY_BYTES}. */
    public static final int SMALL_REPLY_BYTES = 16 << 10;

    /** For all large replies together, from the arrival of their rows until they are sent. */
    public static final long LARGE_REPLY_BYTES = 256L << 20;

    /** For all replies together that their clients are not reading. */
    public static final long UNREAD_BYTES = 64L << 20;

    /** For all requests together that clients have sent on while they read no replies. */
    public static final long PIPELINED_BYTES = 64L << 20;

    /** How long a client may take to send a large request, to authenticate, or to make room for replies. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    /** For a read or an update: long enough for a failover, and short enough that most callers still wait for the answer. */
    public static final Duration DEADLINE = Duration.ofSeconds(5);

    public static final Duration HTTP_IDLE = Duration.ofMinutes(5);

    /** What a node gives to {@link #UPLOAD_BYTES} and {@link #LARGE_REPLY_BYTES}, which is less if it has little memory. */
    public record Memory(long uploadBytes, long largeReplyBytes) {
        public static final Memory USUAL = new Memory(UPLOAD_BYTES, LARGE_REPLY_BYTES);
    }

    private GatewayLimits() {}

    /** @throws Failure if one read cannot take that many keys */
    public static void checkKeyCount(int keys) {
        if (keys > Limits.READ_KEYS)
            throw Failure.Kind.TOO_LARGE.because("a read takes at most " + Limits.READ_KEYS + " keys");
    }
}
