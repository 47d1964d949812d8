package io.tidetable.kafka.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The newest record of each of the last few keys that were read. Compaction keeps a key's newest record, so the last record that it
 * leaves of what was read is one of these, unless all these keys have come again.
 *
 * @param entries newest first. Two keys with one hash count as one, which can only cost a proof.
 */
public record LastKeys(List<Entry> entries) {
    public record Entry(int keyHash, RecordFingerprint record) {}

    public static final LastKeys NONE = new LastKeys(List.of());

    /** They take about half of a stream's state. */
    public static final int KEYS = 32;

    /** @param records the next that were read */
    LastKeys with(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        List<Entry> newest = new ArrayList<>();
        var crc = new CRC32C();
        for (var record : records.reversed()) {
            // A compacted topic takes no record without a key.
            if (newest.size() == KEYS || record.key() == null) break;
            crc.reset();
            crc.update(record.key().duplicate());
            int hash = (int) crc.getValue();
            if (lacks(newest, hash)) newest.add(new Entry(hash, RecordFingerprint.of(record)));
        }
        for (Entry older : entries) if (newest.size() < KEYS && lacks(newest, older.keyHash)) newest.add(older);
        return new LastKeys(List.copyOf(newest));
    }

    private static boolean lacks(List<Entry> entries, int keyHash) {
        for (Entry entry : entries) if (entry.keyHash == keyHash) return false;
        return true;
    }

    LastKeys newerHalf() {
        return new LastKeys(entries.subList(0, entries.size() / 2));
    }

    boolean includes(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return entries.stream().anyMatch(entry -> entry.record.matches(record));
    }
}
