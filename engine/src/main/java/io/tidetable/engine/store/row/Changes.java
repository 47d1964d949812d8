package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;

/**
 * Which pieces of a wide row have been overwritten since some epoch, so that a delta checkpoint can leave out the others. This is part of the
 * {@link Version}. So it moves, spills, is saved for readers and is undone together with the bytes that it tells of.
 *
 * <pre>
 *  0  since: the row has had this form at every epoch from that one on, and differs from what it was then only in the noted pieces
 *  8  the size of a piece: 4. Pieces are counted from the start of the fields, and the last reaches to the end of the tail.
 * 12  a bit for each piece: 32
 * </pre>
 *
 * See journal/deltas-of-wide-rows.md.
 */
public final class Changes {
    /** A row with fewer bytes of fields is always saved whole. */
    static final int MIN_ROW_BYTES = 1024;

    private static final int PIECES = 256;
    private static final int PIECE_BYTES = Long.BYTES;
    private static final int BITS = PIECE_BYTES + Integer.BYTES;
    public static final int BYTES = BITS + PIECES / Byte.SIZE;

    private Changes() {}

    /** For a version that has just been put in a slot with that many bytes from its fields on. */
    public static void start(long fields, int roomBytes, long epoch) {
        Memory.putInt(fields - BYTES + PIECE_BYTES, Math.ceilDiv(roomBytes, PIECES * Float.BYTES) * Float.BYTES);
        restart(fields, epoch);
    }

    /** Forgets the changes up to that epoch. No later one may have changed the row yet, or a checkpoint would miss that. */
    public static void restart(long fields, long epoch) {
        Memory.putLong(fields - BYTES, epoch);
        for (int word = BITS; word < BYTES; word += Long.BYTES) Memory.putLong(fields - BYTES + word, 0);
    }

    /** Notes that so many bytes from that offset in the fields are about to be overwritten. */
    public static void note(long fields, int offset, int length) {
        if (length <= 0 || offset + length <= 0) return;
        int pieceBytes = Memory.getInt(fields - BYTES + PIECE_BYTES);
        int last = Math.min((offset + length - 1) / pieceBytes, PIECES - 1);
        for (int piece = Math.clamp(offset / pieceBytes, 0, last); piece <= last; piece++)
            Memory.putLong(word(fields, piece), Memory.getLong(word(fields, piece)) | 1L << piece);
    }

    /** Whether the noted pieces hold all that has changed in the version after that epoch. */
    public static boolean reachBackTo(long row, long epoch) {
        int form = Version.form(row);
        return Version.hasChanges(form) && Memory.getLong(row + Version.fieldsOffset(form) - BYTES) <= epoch;
    }

    /** Adds each run of noted pieces within the first so many bytes: its distance from the run before, and its bytes behind their length. */
    public static void addRuns(long fields, int bytes, Buffer out) {
        int pieceBytes = Memory.getInt(fields - BYTES + PIECE_BYTES);
        int end = 0;
        for (int piece = next(fields, 0, true); piece < PIECES && piece * pieceBytes < bytes; ) {
            int after = next(fields, piece, false);
            int from = piece * pieceBytes;
            out.addVarint(from - end);
            end = after == PIECES ? bytes : Math.min(after * pieceBytes, bytes);
            out.addSized(fields + from, end - from);
            piece = next(fields, after, true);
        }
    }

    /** The first piece from that one on that is noted, or that is not; {@link #PIECES} if there is none. */
    private static int next(long fields, int from, boolean noted) {
        for (int piece = from; piece < PIECES; piece = (piece | Long.SIZE - 1) + 1) {
            long word = Memory.getLong(word(fields, piece));
            long wanted = (noted ? word : ~word) >>> piece;
            if (wanted != 0) return piece + Long.numberOfTrailingZeros(wanted);
        }
        return PIECES;
    }

    private static long word(long fields, int piece) {
        return fields - BYTES + BITS + (long) (piece / Long.SIZE) * Long.BYTES;
    }
}
