/** Takes producers' batches, compares resends with what is committed, and offers ranges of streams to epochs. */
package io.tidetable.core.ingest;
