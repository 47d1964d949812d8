package io.tidetable.wire.upgrade;

/** The numbers of Tidetable's releases, as users see them. CHANGELOG.md has a section for each. */
public final class Release {
    public static final String CURRENT = "0.10.0";

    /** The client port refuses the clients of earlier releases. */
    public static final String OLDEST_CLIENT = "0.8.0";

    /**
     * The version of all that nodes say to one another. It spells the first release that had it, with two digits for each
     * part, so a node can name the release of a peer that is newer than itself.
     */
    public static final int PEER_PROTOCOL = 10_00;

    /** That of the oldest release whose nodes this one serves with: the release of {@code Format.OLDEST_PEER}. */
    public static final int OLDEST_PEER_PROTOCOL = 9_00;

    /** Releases up to 0.6.0 counted their protocols from 1. */
    private static final int FIRST_SPELT_PROTOCOL = 7_00;

    private Release() {}

    /** Why this node cannot work with a peer of that protocol, and what to do. */
    public static String mismatch(int peerProtocol) {
        String peer = peerProtocol < FIRST_SPELT_PROTOCOL
                ? "0.6.0 or earlier"
                : "%d.%d.%d or later"
                        .formatted(peerProtocol / 1_00_00, peerProtocol / 1_00 % 1_00, peerProtocol % 1_00);
        return "it runs Tidetable %s, and this node runs %s. The two cannot serve together. Stop all nodes, and start them all on the newer release"
                .formatted(peer, CURRENT);
    }
}
