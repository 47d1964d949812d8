/** Runs one epoch at a time over this node's partitions, and sends its lineage to their replica sets. */
package io.tidetable.core.epoch;
