package io.tidetable.wire.batch;

/** What the entries of a {@link io.tidetable.wire.Packed} batch are. Only the kind says so: the bytes of an entry never do. */
public enum BatchKind {
    /** Events, packed by their source's fields. A client of 0.6.0 sends no other kind. */
    EVENTS,
    /** A {@link KafkaEntry} for each Kafka record. */
    KAFKA_RECORDS,
    /** Rows for an import source, each with its {@link io.tidetable.wire.catalog.Deadlines deadline}. */
    DATED_ROWS,
    /** {@code Resent} dead letters, for {@link io.tidetable.wire.Catalog#LETTER_SOURCE}. */
    RESENT_LETTERS
}
