/** A node's copies of its replica sets' update logs: how they reach the journal, and what they tell a new owner or a standby's reads. */
package io.tidetable.core.wal.copy;
