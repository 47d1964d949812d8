/** A job as the engine runs it: its stages, tables and timers, fitted to a catalog. */
package io.tidetable.engine.plan;
