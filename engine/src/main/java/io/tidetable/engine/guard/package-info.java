/** Guards against a job's code that hangs, or that needs a deep stack. */
package io.tidetable.engine.guard;
