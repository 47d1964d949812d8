/** What the protocol needs from the world. The node has real implementations, and the simulator has faulty ones. */
package io.tidetable.core.spi;
