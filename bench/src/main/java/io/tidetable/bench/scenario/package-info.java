/** Loads with faults, on local clusters that are started for them. */
package io.tidetable.bench.scenario;
