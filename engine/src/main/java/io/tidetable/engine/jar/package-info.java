/** Loads a job's classes from its jar. */
package io.tidetable.engine.jar;
