/** Keeps a job's code from filling the Java heap. */
package io.tidetable.engine.heap;
