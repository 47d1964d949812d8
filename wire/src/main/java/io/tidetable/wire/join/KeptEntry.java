package io.tidetable.wire.join;

/**
 * The layout of an entry in the field {@value #FIELD} of a join's row. It starts as that of a record which waits for the watermark does.
 *
 * <pre>time: long | length of the rest: int | where its side's next entry starts, or 0: int | matched: byte | {@link TaggedValue}s</pre>
 */
public final class KeptEntry {
    public static final String FIELD = "records";

    public static final int LENGTH = Long.BYTES;
    public static final int NEXT = LENGTH + Integer.BYTES;
    public static final int MATCHED = NEXT + Integer.BYTES;
    public static final int VALUES = MATCHED + 1;

    /** In place of "matched": the entry has no values, and stands for a record that has become a dead letter. */
    public static final byte TURNED_AWAY = 2;

    private KeptEntry() {}
}
