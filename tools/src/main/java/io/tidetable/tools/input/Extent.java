package io.tidetable.tools.input;

/**
 * Where an input ends.
 *
 * @param bytes how many of its unzipped bytes are read at most
 * @param growing whether the last line in those bytes may still be being written
 */
public record Extent(long bytes, boolean growing) {
    public static final Extent FINISHED = whole(false);

    public static Extent whole(boolean growing) {
        return new Extent(Long.MAX_VALUE, growing);
    }
}
