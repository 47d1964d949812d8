/** What the Kafka source and the Kafka sink share: their settings, and what is known of brokers and topics. */
package io.tidetable.kafka.common;
