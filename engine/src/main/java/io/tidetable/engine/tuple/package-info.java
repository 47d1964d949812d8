/** Records as a job sees them, and their conversion to and from the packed form. */
package io.tidetable.engine.tuple;
