package io.tidetable.core.spi.cluster;

/** One incarnation of a node. The name outlives restarts; the incarnation is random and never read from disk. */
public record Peer(String name, long incarnation, String address) {
    /** Written out, since each message looks its peer up, and the quick compiler does not inline a record's own methods. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Peer peer
                && incarnation == peer.incarnation
                && name.equals(peer.name)
                && address.equals(peer.address);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(incarnation);
    }

    @Override
    public String toString() {
        return name + "#" + Long.toHexString(incarnation >>> 48);
    }
}
