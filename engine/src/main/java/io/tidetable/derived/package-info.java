/** The folds that keep histories and indexes, and that count how far a flow has got with a table's existing rows. */
package io.tidetable.derived;
