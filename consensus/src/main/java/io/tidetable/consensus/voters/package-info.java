/**
 * Decides which nodes vote, replaces lost voters, and founds a new quorum when none is left. It does no I/O of its own.
 */
package io.tidetable.consensus.voters;
