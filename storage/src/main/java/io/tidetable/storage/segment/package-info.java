/** The files that hold history chunks, with their index and their compaction. */
package io.tidetable.storage.segment;
