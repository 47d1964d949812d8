/** The update log: as the owner, who orders and acknowledges updates, and as one of the copies that save them. */
package io.tidetable.core.wal;
