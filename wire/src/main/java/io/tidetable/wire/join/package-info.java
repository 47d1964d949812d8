/** The stored form of the records that a join keeps, which the engine writes and an erasure searches. */
package io.tidetable.wire.join;
