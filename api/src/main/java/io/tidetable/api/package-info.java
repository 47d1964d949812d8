/** What a job is written against: schemas, sources, tables, folds, timers and outputs. */
package io.tidetable.api;
