/** Writes a table to a file, and reads such a file back. */
package io.tidetable.tools.export;
