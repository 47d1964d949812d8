/**
 * A partition's rows and what rebuilds them: lineage and checkpoints on disk, loading and replay, standbys, repair and
 * clean-up.
 */
package io.tidetable.core.history;
