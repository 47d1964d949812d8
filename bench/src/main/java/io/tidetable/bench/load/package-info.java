/** Draws the events, reads and updates of a run from its seed. */
package io.tidetable.bench.load;
