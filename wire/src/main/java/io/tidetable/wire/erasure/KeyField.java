package io.tidetable.wire.erasure;

/**
 * A field whose value is the key of a row of that table. It tells an erasure whose event a dead letter holds.
 *
 * @param stage whose input has the field, or empty for the events of a source
 * @param source the source that takes those records
 */
public record KeyField(String stage, String source, String field, String table) {}
