package io.tidetable.wire;

/** What the entries of a {@link Packed} batch are. Only the kind says so: the bytes of an entry never do. */
public enum BatchKind {
    /** Events, packed by their source's fields. A client of 0.6.0 sends no other kind. */
    EVENTS,
    /** A {@link KafkaEntry} for each Kafka record. */
    KAFKA_RECORDS,
    /** Rows for an import source, each with its {@link io.tidetable.wire.catalog.Deadlines deadline}. */
    DATED_ROWS,
    /** {@code Resent} dead letters, for {@link Catalog#LETTER_SOURCE}. */
    RESENT_LETTERS;

    /** Whether the source of that name takes batches of this kind. */
    public boolean suits(String source) {
        return switch (this) {
            case EVENTS, KAFKA_RECORDS -> true;
            case DATED_ROWS -> source.startsWith(Catalog.IMPORT_PREFIX);
            case RESENT_LETTERS -> source.equals(Catalog.LETTER_SOURCE);
        };
    }

    /** The most bytes that one entry may take in a batch for that source. */
    public int mostEntryBytes(String source) {
        return Limits.eventBytes(source) + (this == KAFKA_RECORDS ? KafkaEntry.HEADER_BYTES : 0);
    }
}
