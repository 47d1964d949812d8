/** What the protocol needs from the sources and sinks that a node runs itself, such as Kafka's. */
package io.tidetable.core.spi.input;
