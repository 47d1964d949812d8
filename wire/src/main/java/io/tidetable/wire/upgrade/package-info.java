/** Frozen readers of what earlier releases stored. Each converts to today's form once, on opening. */
package io.tidetable.wire.upgrade;
