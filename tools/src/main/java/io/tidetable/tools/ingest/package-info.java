/** Sends a file's events, and recognises a file that was sent before. */
package io.tidetable.tools.ingest;
