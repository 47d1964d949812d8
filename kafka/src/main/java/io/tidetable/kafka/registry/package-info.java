/** Reads values into a source's fields, by the schemas that a schema registry holds. */
package io.tidetable.kafka.registry;
