/** Taking in events, routing them to the owners, and running one epoch at a time over this node's partitions. */
package io.tidetable.core.epoch;
