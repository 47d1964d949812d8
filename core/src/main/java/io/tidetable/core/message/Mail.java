package io.tidetable.core.message;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/**
 * Carries the messages between a large cluster's controller and its members. Those of each direction are numbered from 0, for
 * each member and each takeover. A count named {@code taken} says how many the sender has had from the other end.
 *
 * <pre>
 * controller --ToRow--> deputy --Down--> member        controller --Down--> member
 * controller <-FromRow- deputy <--Up---- member        controller <--Up---- member
 * </pre>
 */
public sealed interface Mail extends Message {
    /**
     * @param takeovers the count of them after this controller's own
     * @param issue rises with each route, so that a member can tell the newest
     * @param deputies through whom to answer; none if the member is to answer directly
     */
    record Route(Peer controller, long takeovers, long issue, List<Peer> deputies) {}

    /** @param routingVersion as in an {@link Envelope} */
    record Item(long routingVersion, FromController message) {}

    /** @param items each only once, however many members get it */
    @Tag(0x6d01)
    record ToRow(Route route, List<Item> items, List<Addressee> addressees) implements Mail {}

    /** @param items places in the row's list */
    record Addressee(Peer member, long first, List<Integer> items, long taken) {}

    /** @param first the number of the first item */
    @Tag(0x6d02)
    record Down(Route route, long first, List<Item> items, long taken) implements Mail {}

    /** @param member the sender's incarnation */
    record Letter(long member, long takeovers, long number, ToController message, long taken) {}

    @Tag(0x6d03)
    record Up(Peer controller, Letter letter) implements Mail {}

    @Tag(0x6d04)
    record FromRow(List<Letter> letters) implements Mail {}
}
