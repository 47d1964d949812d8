package io.tidetable.client;

import io.tidetable.wire.Reply;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * How a {@link Producer} works.
 *
 * @param firstOffset where its first batch goes; {@link Tidetable#position} tells where a named stream stands
 * @param pendingBytes uncommitted bytes at which a send waits
 * @param timeout how long it may go without any progress before it fails
 * @param onCommit told which epoch took which offsets: in order, without gaps or repeats, on the network thread
 * @param bulk whether its events are a backfill: they take what live input leaves of each epoch, and their wait makes no read stale
 */
public record ProducerOptions(
        String source,
        String stream,
        long firstOffset,
        int pendingBytes,
        Duration timeout,
        Consumer<Reply.Mark> onCommit,
        boolean bulk) {
    public ProducerOptions(
            String source,
            String stream,
            long firstOffset,
            int pendingBytes,
            Duration timeout,
            Consumer<Reply.Mark> onCommit) {
        this(source, stream, firstOffset, pendingBytes, timeout, onCommit, false);
    }

    /** A fresh stream with a random name. */
    public static ProducerOptions of(String source) {
        return new ProducerOptions(source, newStreamName("producer"), 0, 64 << 20, Duration.ofMinutes(2), mark -> {});
    }

    /** A random name such as {@code KIND-2027-01-31-…}. The date lets an operator close old streams by prefix. */
    public static String newStreamName(String kind) {
        return todaysPrefix(kind) + UUID.randomUUID();
    }

    /** How every {@link #newStreamName} of this kind starts today. */
    public static String todaysPrefix(String kind) {
        return kind + "-" + LocalDate.now(ZoneOffset.UTC) + "-";
    }

    public ProducerOptions withStream(String name, long offset) {
        return new ProducerOptions(source, name, offset, pendingBytes, timeout, onCommit, bulk);
    }

    public ProducerOptions withPendingBytes(int bytes) {
        return new ProducerOptions(source, stream, firstOffset, bytes, timeout, onCommit, bulk);
    }

    public ProducerOptions withTimeout(Duration limit) {
        return new ProducerOptions(source, stream, firstOffset, pendingBytes, limit, onCommit, bulk);
    }

    public ProducerOptions asBulk() {
        return new ProducerOptions(source, stream, firstOffset, pendingBytes, timeout, onCommit, true);
    }

    public ProducerOptions withOnCommit(Consumer<Reply.Mark> listener) {
        return new ProducerOptions(source, stream, firstOffset, pendingBytes, timeout, listener, bulk);
    }
}
