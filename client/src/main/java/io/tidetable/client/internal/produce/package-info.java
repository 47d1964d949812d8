/** Sends streams of events, and sends batches again after a failover. */
package io.tidetable.client.internal.produce;
