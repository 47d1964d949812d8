package io.tidetable.core.state;

/** A stream of one source. R4 folds streams in this order. */
public record StreamId(int source, String name) implements Comparable<StreamId> {
    @Override
    public int compareTo(StreamId other) {
        int byName = name.compareTo(other.name);
        return byName != 0 ? byName : Integer.compare(source, other.source);
    }
}
