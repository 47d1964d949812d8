/** Lineage and checkpoints on disk: keeping them for replica sets, checking them, and removing them. */
package io.tidetable.core.history;
