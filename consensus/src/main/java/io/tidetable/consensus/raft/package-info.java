/** One voter's Ratis server: its transport, elections, snapshots and stored log. */
package io.tidetable.consensus.raft;
