package io.tidetable.kafka.sink;

/**
 * A record that a sink's cursor has passed because the record had a dead letter.
 *
 * @param letterEpoch an epoch of that sink's cluster by which the letter had committed
 */
record PassedRecord(RefusedRecord record, long letterEpoch) {
    /** What {@link #toString} gives. */
    static final String FORM = RefusedRecord.FORM + "@[0-9]{1,18}";

    static PassedRecord parse(String text) {
        int at = text.indexOf('@');
        return new PassedRecord(RefusedRecord.parse(text.substring(0, at)), Long.parseLong(text.substring(at + 1)));
    }

    @Override
    public String toString() {
        return record + "@" + letterEpoch;
    }
}
