/** The clients and the operator of a simulated cluster. */
package io.tidetable.simulator.client;
