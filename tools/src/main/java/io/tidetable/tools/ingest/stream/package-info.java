/**
 * What a cluster remembers of the files that {@code ingest} has sent, in the states of streams: how far each file has been
 * taken, and which files had a given path or first event.
 */
package io.tidetable.tools.ingest.stream;
