/** Reads events from CSV files. */
package io.tidetable.tools.csv;
