package io.tidetable.kafka.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A log from which compaction may have removed the last records that were read. A restored log is the old one up to some offset, and
 * another one from there on. So if the last record that is left below the reading's place was read, so were all before it.
 */
public interface CompactedLog {
    /** The first record from that offset on, if it lies before {@code end}. It is valid until the next call. */
    Optional<ConsumerRecord<ByteBuffer, ByteBuffer>> first(long from, long end);

    /** Whether reading on after the tail is sure to skip no record that this log has. It bisects the offsets. */
    default boolean hasOnlyRead(ReadTail tail, long beginning) {
        boolean lastWasRead = true;
        long from = beginning;
        long end = tail.recent().getLast().offset() + 1;
        while (from < end) {
            long middle = (from + end) >>> 1;
            var found = first(middle, end);
            if (found.isEmpty()) end = middle;
            else {
                lastWasRead = tail.vouchesFor(found.get());
                from = found.get().offset() + 1;
            }
        }
        return lastWasRead;
    }
}
