/** Reads the tables that the cluster derives: a row's history, and the rows that an index lists. */
package io.tidetable.client.internal.derived;
