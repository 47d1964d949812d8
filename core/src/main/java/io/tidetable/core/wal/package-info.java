/** The update log at a partition's owner, who orders updates, sends them to the copies and acknowledges them. */
package io.tidetable.core.wal;
