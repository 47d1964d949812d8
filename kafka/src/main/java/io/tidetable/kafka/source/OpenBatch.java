package io.tidetable.kafka.source;

import io.tidetable.kafka.record.RecordDecoder;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** Lends a reader's one decoder to one partition at a time, through several polls. */
final class OpenBatch {
    private final RecordDecoder events;
    private final Consumer<PartitionStream> fetchAgain;
    private final Set<PartitionStream> unsent = new HashSet<>();
    private @Nullable PartitionStream owner;

    OpenBatch(RecordDecoder events, Consumer<PartitionStream> fetchAgain) {
        this.events = events;
        this.fetchAgain = fetchAgain;
    }

    /** The streams with polled records that were not sent. Sending any later record of theirs would leave a gap. */
    Set<PartitionStream> unsent() {
        return unsent;
    }

    void add(PartitionStream stream, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, OffsetAndMetadata next)
            throws InterruptedException {
        if (!stream.equals(owner)) flush();
        owner = stream;
        if (!stream.add(records, next, events)) giveUp(stream);
    }

    void leaveOut(PartitionStream stream) throws InterruptedException {
        flush();
        unsent.add(stream);
    }

    void flush() throws InterruptedException {
        if (owner != null && !owner.flush(events)) giveUp(owner);
    }

    private void giveUp(PartitionStream stream) {
        unsent.add(stream);
        fetchAgain.accept(stream);
    }
}
