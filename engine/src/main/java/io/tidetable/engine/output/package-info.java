/** What leaves a table: its changes, and the records of outputs. */
package io.tidetable.engine.output;
