/** Reads topics into streams, and checks that Kafka still has what was read. */
package io.tidetable.kafka.source;
