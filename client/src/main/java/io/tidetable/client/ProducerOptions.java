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
 */
public record ProducerOptions(
        String source,
        String stream,
        long firstOffset,
        int pendingBytes,
        Duration timeout,
        Consumer<Reply.Mark> onCommit) {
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
        return new ProducerOptions(source, name, offset, pendingBytes, timeout, onCommit);
    }

    public ProducerOptions withPendingBytes(int bytes) {
        return new ProducerOptions(source, stream, firstOffset, bytes, timeout, onCommit);
    }

    public ProducerOptions withTimeout(Duration limit) {
        return new ProducerOptions(source, stream, firstOffset, pendingBytes, limit, onCommit);
    }

    public ProducerOptions withOnCommit(Consumer<Reply.Mark> listener) {
        return new ProducerOptions(source, stream, firstOffset, pendingBytes, timeout, listener);
    }
}
