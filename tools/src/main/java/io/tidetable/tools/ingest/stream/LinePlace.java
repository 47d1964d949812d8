package io.tidetable.tools.ingest.stream;

/**
 * A line of a file that holds an event.
 *
 * @param line its number, from 1
 * @param hash of its text
 * @param hashAbove that of the record above it, or 0 if there is none. It tells this line from others with the same text.
 * @param events how many events the file has up to and including this one
 * @param skipped how many bad lines above this one were left out
 */
public record LinePlace(long line, long hash, long hashAbove, long events, long skipped) {
    /** Before the first line. */
    public static final LinePlace START = new LinePlace(0, 0, 0, 0, 0);

    /** The same event, in a copy of the file that has it in another line or with another text. */
    public LinePlace movedTo(long otherLine, long otherHash, long otherHashAbove) {
        return new LinePlace(otherLine, otherHash, otherHashAbove, events, skipped);
    }
}
