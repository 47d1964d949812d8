/** Read tasks: they check each event, and run it through the steps before the first shuffle. */
package io.tidetable.engine.read;
