package io.tidetable.core.spi.cluster;

/** One incarnation of a node. The name outlives restarts; the incarnation is random and never read from disk. */
public record Peer(String name, long incarnation, String address) {
    @Override
    public String toString() {
        return name + "#" + Long.toHexString(incarnation >>> 48);
    }
}
