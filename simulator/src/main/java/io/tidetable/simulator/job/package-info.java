/** The job that seeds run, and the model that says what its rows must be. */
package io.tidetable.simulator.job;
