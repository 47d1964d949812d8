/** Chooses each partition's replica set, and moves partitions to level the load. */
package io.tidetable.core.controller.placement;
