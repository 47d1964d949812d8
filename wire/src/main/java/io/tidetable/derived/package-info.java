/** What the cluster derives from a table by itself: histories and indexes, and how far each has taken in the existing rows. */
package io.tidetable.derived;
