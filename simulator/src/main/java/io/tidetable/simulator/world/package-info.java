/** The machines, the network and the control log of a simulated cluster. */
package io.tidetable.simulator.world;
