/** Blocks of records on their way to partitions: sorting, combining, and keeping each stream's order. */
package io.tidetable.engine.shuffle;
