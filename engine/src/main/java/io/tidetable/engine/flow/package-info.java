/** Takes one thread's records through a job's steps, and on into the shuffle. */
package io.tidetable.engine.flow;
