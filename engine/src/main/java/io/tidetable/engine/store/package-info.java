/**
 * Partitions and their versioned tables: reads, edits, scans, checkpoints, timers and the sweeping of expired rows.
 */
package io.tidetable.engine.store;
