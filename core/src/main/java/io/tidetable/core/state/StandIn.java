package io.tidetable.core.state;

import io.tidetable.core.port.Peer;

/**
 * R14: who holds a partition's third copy while a member of its trio is passed over. The absentee keeps all history from
 * before, and the stand-in gets all that is new, so each piece is still on three disks.
 */
public record StandIn(int partition, Peer absentee, Peer standIn) {}
