package io.tidetable.kafka.registry;

/**
 * A schema, or one that it refers to.
 *
 * @param name by which it is referred to: a .proto file's path, or an Avro type's name. Empty for the record's own schema.
 */
record SchemaText(String name, String text) {}
