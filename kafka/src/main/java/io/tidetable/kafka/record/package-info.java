/** Turns Kafka's records into events, and keeps those that cannot be decoded. */
package io.tidetable.kafka.record;
