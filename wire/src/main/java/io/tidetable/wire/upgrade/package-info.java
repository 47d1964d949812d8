/**
 * Which releases work together, and frozen readers of what earlier releases stored. Each reader converts to today's form
 * once, on opening.
 */
package io.tidetable.wire.upgrade;
