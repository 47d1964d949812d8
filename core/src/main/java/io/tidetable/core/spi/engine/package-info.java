/** What the protocol needs from an engine: compiled jobs, running epochs, rows, and threads for that work. */
package io.tidetable.core.spi.engine;
