/** Runs whole clusters on one thread, in virtual time, from a seed. */
package io.tidetable.simulator;
