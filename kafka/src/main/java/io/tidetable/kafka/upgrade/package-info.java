/** Reads what earlier releases stored for Kafka's sources and sinks. */
package io.tidetable.kafka.upgrade;
