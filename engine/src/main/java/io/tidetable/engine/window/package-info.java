/** Windows: a library of folds that keep each key's recent records as mergeable aggregates, step by step, and show them in a table's fields. */
package io.tidetable.engine.window;
