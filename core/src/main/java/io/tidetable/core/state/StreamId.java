package io.tidetable.core.state;

import io.tidetable.wire.Catalog;

/** A stream of one source. R4 folds streams in this order. */
public record StreamId(int source, String name) implements Comparable<StreamId> {
    /** Whether it carries dead letters that are sent again. They leave memory as they are taken. */
    public boolean resendsLetters(Catalog catalog) {
        return name.startsWith(Catalog.RESEND_STREAM + "-") && source == catalog.sourceIndex(Catalog.LETTER_SOURCE);
    }

    @Override
    public int compareTo(StreamId other) {
        int byName = name.compareTo(other.name);
        return byName != 0 ? byName : Integer.compare(source, other.source);
    }
}
