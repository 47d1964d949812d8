/** Watches of rows: loops of reads, paced by the epochs. */
package io.tidetable.client.internal.watch;
