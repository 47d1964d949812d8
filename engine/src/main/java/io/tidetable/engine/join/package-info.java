/** Joins: a library of folds in event time that keep each key's recent records of two flows in one row, and pair them. */
package io.tidetable.engine.join;
