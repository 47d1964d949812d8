package io.tidetable.kafka.sink;

import io.tidetable.client.OutputRecord;
import java.util.zip.CRC32C;

/** Names a record that the brokers have refused, by what both the output and the record's dead letter know of it. */
record RefusedRecord(long epoch, long checksum) {
    /** What {@link #toString} gives. */
    static final String FORM = "[0-9]{1,18}:[0-9a-f]{1,8}";

    static RefusedRecord of(OutputRecord record) {
        var crc = new CRC32C();
        crc.update(record.fields().packed());
        return new RefusedRecord(record.epoch(), crc.getValue());
    }

    static RefusedRecord parse(String text) {
        int colon = text.indexOf(':');
        return new RefusedRecord(
                Long.parseLong(text.substring(0, colon)), Long.parseLong(text.substring(colon + 1), 16));
    }

    @Override
    public String toString() {
        return epoch + ":" + Long.toHexString(checksum);
    }
}
