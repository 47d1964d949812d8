package io.tidetable.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * How new the records are that were read up to a {@link Mark}. Compaction may remove the mark's record, but adds none. So a
 * newer one among those offsets shows that the log is not the one that was read.
 *
 * @param fromOffset every record from here to the mark counts
 * @param newestSecond that of their highest timestamp, or a later one
 */
record ReadDates(long fromOffset, long newestSecond) {
    static final ReadDates UNKNOWN = new ReadDates(Long.MAX_VALUE, 0);

    /** @param from one more than the offset, or 0 if none is stored */
    static ReadDates stored(long from, long newestSecond) {
        return new ReadDates(from == 0 ? UNKNOWN.fromOffset : from - 1, newestSecond);
    }

    ReadDates with(ConsumerRecord<?, ?> record) {
        return exclude(record) ? new ReadDates(fromOffset, record.timestamp() / 1000) : this;
    }

    /** Whether the record is newer than all that were read. */
    boolean exclude(ConsumerRecord<?, ?> record) {
        return record.timestamp() / 1000 > newestSecond;
    }

    /** The first timestamp that they {@link #exclude}, if there is any. */
    long firstExcludedMillis() {
        return Math.min(newestSecond, Long.MAX_VALUE / 1000 - 1) * 1000 + 1000;
    }
}
