/** Checks a run's answers against a model of the job. */
package io.tidetable.bench.check;
