/** Writes a table's rows as a Parquet file. */
package io.tidetable.tools.parquet;
