/** What a measurement under faults is made of: the faults, the costs of real machines, and the probes that stand in for users. */
package io.tidetable.simulator.weather;
