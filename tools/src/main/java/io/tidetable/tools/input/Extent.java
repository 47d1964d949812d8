package io.tidetable.tools.input;

import java.io.IOException;

/**
 * Where an input ends.
 *
 * @param bytes how many of its unzipped bytes are read at most
 */
public record Extent(long bytes, LastLine lastLine) {
    public static final Extent FINISHED = whole(LastLine.WHOLE);

    /** Says what a last line without a line end is taken for. */
    public interface LastLine {
        LastLine WHOLE = () -> false;
        LastLine HALF_WRITTEN = () -> true;

        /** Ask only when all has been read, and that line is not plainly whole: it may take seconds. */
        boolean mayGrow() throws IOException;
    }

    public static Extent whole(LastLine lastLine) {
        return new Extent(Long.MAX_VALUE, lastLine);
    }
}
