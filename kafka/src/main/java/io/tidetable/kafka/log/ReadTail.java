package io.tidetable.kafka.log;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;

/**
 * What is remembered of the records that were read from a partition, to recognise its log by. Compaction may remove any of them,
 * but adds none. So any other record among those offsets shows that the log is another one.
 *
 * @param recent the last few records, oldest first, with none left out
 * @param datedFrom every record from this offset to the last has a timestamp of {@code newestMillis} at most
 * @param whole whether no record was read after these, so that the next records can be added to them
 * @param appendedMillis the last record's timestamp if the broker's clock gave it, or else 0
 */
public record ReadTail(
        List<RecordFingerprint> recent,
        long datedFrom,
        long newestMillis,
        boolean whole,
        @Since(Format.V8) LastKeys keys,
        @Since(Format.V8) long appendedMillis) {
    public static final ReadTail NONE = new ReadTail(List.of(), Long.MAX_VALUE, 0, false, LastKeys.NONE, 0);

    static final int RECENT_RECORDS = 8;

    Optional<RecordFingerprint> last() {
        return recent.isEmpty() ? Optional.empty() : Optional.of(recent.getLast());
    }

    /** @param records the next that were read */
    public ReadTail with(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        if (records.isEmpty()) return this;
        List<RecordFingerprint> all = new ArrayList<>(whole ? recent : List.of());
        for (var record : lastOf(records)) all.add(RecordFingerprint.of(record));
        long newest = whole ? newestMillis : 0;
        for (var record : records) newest = Math.max(newest, record.timestamp());
        return new ReadTail(
                List.copyOf(lastOf(all)),
                whole ? datedFrom : records.getFirst().offset(),
                newest,
                true,
                keys.with(records),
                isBrokersTime(records.getLast()) ? records.getLast().timestamp() : 0);
    }

    /** For a reader that may see other records than the one before it did. Only the last record still says anything. */
    public ReadTail onlyLast() {
        return new ReadTail(last().stream().toList(), NONE.datedFrom, 0, false, LastKeys.NONE, 0);
    }

    public ReadTail withFewerKeys() {
        return new ReadTail(recent, datedFrom, newestMillis, whole, keys.newerHalf(), appendedMillis);
    }

    /** Whether that record is sure to be of the log that was read. A restore comes after the last record's append. */
    public boolean vouchesFor(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return includes(record)
                || keys.includes(record)
                || (isBrokersTime(record) && record.timestamp() <= appendedMillis);
    }

    private static boolean isBrokersTime(ConsumerRecord<?, ?> record) {
        return record.timestampType() == TimestampType.LOG_APPEND_TIME;
    }

    public boolean includes(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return recent.stream().anyMatch(read -> read.matches(record));
    }

    /** Whether that record cannot be of the log that was read. */
    public boolean excludes(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        if (recent.isEmpty() || record.offset() > recent.getLast().offset()) return false;
        return record.offset() >= recent.getFirst().offset()
                ? !includes(record)
                : record.offset() >= datedFrom && record.timestamp() > newestMillis;
    }

    private static <T> List<T> lastOf(List<T> all) {
        return all.subList(Math.max(0, all.size() - RECENT_RECORDS), all.size());
    }
}
