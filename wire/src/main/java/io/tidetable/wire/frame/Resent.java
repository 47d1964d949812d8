package io.tidetable.wire.frame;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A dead letter that is sent again, in a batch of {@link BatchKind#RESENT_LETTERS}. The epoch that gives its record to the
 * job also removes the letter, so a letter is gone if and only if it has been taken.
 *
 * <pre>
 * the letter's key, stage and source, each behind its length | the kind's ordinal, plus 64 if out of order | a {@link Packed} batch of that kind
 * </pre>
 *
 * The batch is the letter's record, or what was decoded from it.
 *
 * @param source the source by whose fields the batch is packed
 * @param outOfOrder whether the user accepts that the record may undo a newer one. Otherwise a change stays a letter, and so does a
 *     firing that left no mark in its row, or whose mark a fold has read.
 */
public record Resent(byte[] key, String stage, String source, BatchKind kind, boolean outOfOrder) {
    /** Added to the kind's ordinal. */
    private static final int OUT_OF_ORDER = 64;

    /** The one stream that carries letters which are sent again. */
    public static final String STREAM = Catalog.RESEND_PREFIX + "again";

    /** The stage of a letter whose event failed before the first shuffle. */
    public static final String READING = "(read)";

    /** The same, for a letter whose record is the content of a {@link KafkaEntry#BUNDLE}. */
    public static final String READING_BUNDLE = "(read array)";

    /** The same, for a letter whose record is one of {@link BatchKind#DATED_ROWS}. */
    public static final String READING_DATED_ROW = "(read dated row)";

    /** The stage of a letter whose sender could not pack it. */
    public static final String DECODING = "(decode)";

    /** The cause of the letter that a timer's firing leaves if it is sent again too late. */
    public static final String OUTDATED_FIRING =
            "the timer has been set anew or its row is gone, so the firing did nothing";

    /** The cause of the letter that a firing becomes again, if it needs {@link #outOfOrder} and lacks it. */
    public static final String DOUBTFUL_FIRING =
            "the firing failed, and a fold has found its timer not set since, so it may no longer be wanted";

    public Resent(byte[] key, String stage, String source, BatchKind kind) {
        this(key, stage, source, kind, false);
    }

    /** Whether a letter of that stage failed in a read task, after its sender had packed it. */
    public static boolean isReading(String stage) {
        return stage.equals(READING) || stage.equals(READING_BUNDLE) || stage.equals(READING_DATED_ROW);
    }

    /** The entry that sends a letter again whose record is packed. */
    public static byte[] entryOf(byte[] key, String stage, String source, byte[] record) {
        return entryOf(key, stage, source, record, false);
    }

    public static byte[] entryOf(byte[] key, String stage, String source, byte[] record, boolean outOfOrder) {
        BatchKind kind = stage.equals(READING_DATED_ROW) ? BatchKind.DATED_ROWS : BatchKind.EVENTS;
        return new Resent(key, isReading(stage) ? READING : stage, source, kind, outOfOrder)
                .toEntry(stage.equals(READING_BUNDLE) ? record : Packed.sized(record));
    }

    /**
     * Leaves the reader at the batch.
     *
     * @throws MalformedException if it is cut short, or its batch is of no kind that a letter can hold
     */
    public static Resent read(byte[] bytes, PackedReader in) {
        byte[] key = next(bytes, in);
        String stage = new String(next(bytes, in), StandardCharsets.UTF_8);
        String source = new String(next(bytes, in), StandardCharsets.UTF_8);
        int form = bytes[in.skip(1)];
        int kind = form & ~OUT_OF_ORDER;
        if (kind < 0 || kind >= BatchKind.values().length || kind == BatchKind.RESENT_LETTERS.ordinal())
            throw new MalformedException("a dead letter holds no batch of kind " + kind);
        return new Resent(key, stage, source, BatchKind.values()[kind], kind != form);
    }

    public byte[] toEntry(byte[] batch) {
        return Packed.concat(
                Packed.sized(key),
                Packed.sized(stage.getBytes(StandardCharsets.UTF_8)),
                Packed.sized(source.getBytes(StandardCharsets.UTF_8)),
                new byte[] {(byte) (kind.ordinal() + (outOfOrder ? OUT_OF_ORDER : 0))},
                batch);
    }

    private static byte[] next(byte[] bytes, PackedReader in) {
        return Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
    }
}
