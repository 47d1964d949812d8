/** A partition's rows in this node's memory, as owner or standby: loading, replay and checkpoints. */
package io.tidetable.core.replica;
