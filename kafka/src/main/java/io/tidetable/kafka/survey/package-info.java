/** Finds out whether what Kafka's brokers say of a topic is current, by comparing each broker's answer with the others'. */
package io.tidetable.kafka.survey;
