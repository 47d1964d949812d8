package io.tidetable.api;

/**
 * Records that leave the job. They are saved with their epoch, and readers follow them from any epoch that is still kept.
 * As with a table, a later deploy may add fields.
 *
 * <p>An output is a schema, so a stage can emit its records directly. A job with an output runs epochs even without
 * input.
 *
 * <p>Time in which all nodes were stopped does not count toward the retention, nor does the jump of
 * {@code accept-clock}. A shorter retention applies to new records, but no record is dropped before an older one.
 * Memory is freed a few minutes after the retention ends. Restored records keep their batch times and each key's order,
 * and are kept for the full retention again. A restore keeps a second copy for a Kafka sink, until the sink has written
 * them and their retention has ended.
 */
public interface Output extends Schema {
    /** The field "key", which every record must give 1 to 1,024 bytes. Readers get one key's records in order. */
    StringField key();
}
