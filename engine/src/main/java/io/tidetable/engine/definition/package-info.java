/** Records what a job declares, checks it against the catalog, and turns it into a plan. */
package io.tidetable.engine.definition;
