package io.tidetable.wire.upgrade;

import io.tidetable.wire.codec.Format;

/** The program that a node runs. The formats are numbers, since a node of the previous release does not know the newest. */
public record Build(String release, int oldestFormat, int newestFormat) {
    public static final Build THIS = new Build(Release.CURRENT, Format.OLDEST_PEER.number(), Format.CURRENT.number());

    /** Why this program stops when it meets a format that it does not know. */
    public static String outdated(int format) {
        return "this node runs Tidetable %s, but the cluster's upgrade to a later release (format %d) has been finalized: start the node on that release"
                .formatted(Release.CURRENT, format);
    }

    public boolean writes(Format format) {
        return oldestFormat <= format.number() && format.number() <= newestFormat;
    }

    /** Why it cannot serve in a cluster whose active format is that one, and what to do. */
    public String misfit(Format active) {
        return (active.number() > newestFormat
                        ? "this node runs Tidetable %s, but the cluster's upgrade to %s has been finalized: start the node on that release"
                        : "this node runs Tidetable %s, but the cluster still works as %s: upgrade one release at a time, and finalize each")
                .formatted(release, active.release());
    }
}
