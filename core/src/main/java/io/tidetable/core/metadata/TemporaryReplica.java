package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;

/**
 * R14: who holds a partition's third copy while a member of its replica set is fenced. The fenced replica keeps all history from
 * before, and the temporary replica gets all that is new, so each chunk is still on three disks.
 */
public record TemporaryReplica(int partition, Peer fencedReplica, Peer temporaryReplica) {}
