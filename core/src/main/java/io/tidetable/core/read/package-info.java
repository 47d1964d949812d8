/** Publishes committed epochs, and answers point reads from them on the callers' threads. */
package io.tidetable.core.read;
