/** The engine that the protocol runs jobs on. It keeps rows off the heap. */
package io.tidetable.engine;
