/** Writes an output to a topic, each record once. */
package io.tidetable.kafka.sink;
