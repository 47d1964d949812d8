/** The faults, and when they strike. */
package io.tidetable.simulator.fault;
