/** Makes a partition's input for one stage from the shuffled blocks, and records it for lineage. */
package io.tidetable.engine.input;
