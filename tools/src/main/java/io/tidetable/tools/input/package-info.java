/** Reads files of records, and spools their batches until all of a file is known to be good. */
package io.tidetable.tools.input;
