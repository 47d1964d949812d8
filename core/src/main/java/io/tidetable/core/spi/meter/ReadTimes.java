package io.tidetable.core.spi.meter;

import java.util.List;

/** How long this node takes to answer point reads. */
public interface ReadTimes {
    ReadTimes NONE = List::of;

    /** That many reads took up to that long, and longer than the bucket before. */
    record Bucket(long upToMicros, long reads) {}

    /** The reads since the last call, without empty buckets. */
    List<Bucket> take();
}
