package io.tidetable.wire.jobs;

import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;
import java.util.List;

/**
 * A job's subscription to another job's output or table. The nodes send it in as the stream {@link #STREAM} of its source.
 *
 * @param upstream the other job's output or table
 * @param copy the follower's table, or empty if it follows an output
 * @param fields the names of those that the follower takes, sorted
 * @param since the follower's version from which it has been declared just so
 */
public record Feed(String upstream, String copy, List<String> fields, int since) {
    /** A copy has a source and a stage of this prefix and its name. */
    public static final String PREFIX = SourceKind.Copy.PREFIX;

    public static final String STREAM = StreamKind.FEED_NAME;

    public boolean fillsCopy() {
        return !copy.isEmpty();
    }

    /** The follower's source. */
    public String source() {
        return fillsCopy() ? PREFIX + copy : upstream;
    }

    /** The upstream job's output. */
    public String output() {
        return fillsCopy() ? Feeds.outputOf(upstream) : upstream;
    }

    /** An operator sets this parameter to let the feed of an output go on after it has missed records. */
    public String skipParameter() {
        return "feed." + upstream + ".skip";
    }

    public String describe() {
        return (fillsCopy() ? "the feed of table '" : "the feed of output '") + upstream + "'";
    }

    Feed since(int version) {
        return new Feed(upstream, copy, fields, version);
    }
}
