/** Runs a plan on one node, an epoch at a time, on buffers that each thread has to itself. */
package io.tidetable.engine.exec;
