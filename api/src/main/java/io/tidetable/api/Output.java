package io.tidetable.api;

/**
 * Records that leave the job. They are saved with their epoch, and readers follow them from any epoch that is still kept.
 * As with a table, a later deploy may add fields.
 */
public interface Output extends Schema {
    /** The field "key", which every record must give 1 to 1,024 bytes. Readers get one key's records in order. */
    StringField key();
}
