/** Virtual time, random draws and the trace. */
package io.tidetable.simulator.time;
