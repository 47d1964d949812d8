package io.tidetable.tools.input;

/**
 * Where an input ends.
 *
 * @param bytes how many of its unzipped bytes are read at most
 */
public record Extent(long bytes, LastLine lastLine) {
    public static final Extent FINISHED = whole(LastLine.WHOLE);

    /** What a last line without a line end is taken for. */
    public enum LastLine {
        WHOLE,
        /** It is half written if the file has {@link Writers}. */
        WHOLE_UNLESS_WRITTEN,
        HALF_WRITTEN
    }

    public static Extent whole(LastLine lastLine) {
        return new Extent(Long.MAX_VALUE, lastLine);
    }
}
