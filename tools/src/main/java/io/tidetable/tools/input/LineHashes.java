package io.tidetable.tools.input;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.ByteOrderMark;

/** The hash of a record's text. Saving a file another way keeps the hashes. Streams remember them, so they never change. */
public final class LineHashes {
    private static final byte[] MARK = ByteOrderMark.UTF_8.getBytes();

    private LineHashes() {}

    /** Leaves out spaces, which JSON writers put where they like, and the byte-order mark of a joined file. */
    static long ofJson(byte[] text, int from, int to) {
        long hash = 0;
        int marked = from + MARK.length;
        int start = marked <= to && Arrays.equals(text, from, marked, MARK, 0, MARK.length) ? marked : from;
        for (int i = start; i < to; i++) if (Byte.toUnsignedInt(text[i]) > ' ') hash = next(hash, text[i]);
        return hash;
    }

    /** Leaves out quotes, separators and the spaces around cells. */
    public static long ofCsv(List<CsvCell> row) {
        long hash = 0;
        for (CsvCell cell : row) {
            String text = cell.text().strip();
            for (int i = 0; i < text.length(); i++) hash = next(hash, text.charAt(i));
            hash = next(hash, '\n');
        }
        return hash;
    }

    private static long next(long hash, int unit) {
        return Long.rotateLeft((hash ^ unit) * 0x9E3779B97F4A7C15L, 29);
    }
}
