/** Counts and times a run, and judges the figures against their targets. */
package io.tidetable.bench.measure;
