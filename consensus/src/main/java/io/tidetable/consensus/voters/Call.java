package io.tidetable.consensus.voters;

import io.tidetable.core.spi.engine.SnapshotPart;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/**
 * A request from one node to another. Each is answered with a {@link Report}, and may be repeated.
 *
 * @param retired the names in the calling node's ledger
 */
public record Call(Voter from, long cluster, List<String> retired, Request request) {
    public sealed interface Request {}

    @Tag(0xd790)
    public record Probe() implements Request {}

    /** Asks for a durable promise to a new group. It is valid only for the id under which the node reported. */
    @Tag(0xff49)
    public record Plan(long voter, View group, View known) implements Request {}

    /** Every witness has promised: the group starts from this state, once its last part has come. */
    @Tag(0xd442)
    public record Start(long voter, SnapshotPart part) implements Request {}

    /** The leader is about to add this voter to the committed configuration. */
    @Tag(0x1b29)
    public record Invite(long voter, View known) implements Request {}
}
