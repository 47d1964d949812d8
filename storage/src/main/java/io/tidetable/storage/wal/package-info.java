/** The journal of updates, with its group commit. */
package io.tidetable.storage.wal;
