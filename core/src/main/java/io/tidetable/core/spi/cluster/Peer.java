package io.tidetable.core.spi.cluster;

/** One incarnation of a node. The name outlives restarts; the incarnation is random and never read from disk. */
public record Peer(String name, long incarnation, String address) {
    /** Nodes whose addresses have the same host are on one machine. */
    public static String hostOf(String address) {
        int port = address.lastIndexOf(':');
        return port < 0 ? address : address.substring(0, port);
    }

    public String host() {
        return hostOf(address);
    }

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
