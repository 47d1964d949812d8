/** Finds the rows whose timers or deadlines are due, and says which rows a timer keeps alive. */
package io.tidetable.engine.store.timer;
