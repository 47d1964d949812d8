package io.tidetable.wire.frame;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A dead letter that is sent again, in a batch of {@link BatchKind#RESENT_LETTERS}. The epoch that gives its record to the
 * job also removes the letter, so a letter is gone if and only if it has been taken.
 *
 * <pre>
 * the letter's key, stage and source, each behind its length | the kind's ordinal, plus 64 if out of order, 32 if foreign and 16 if a stream follows
 * | perhaps the stream, behind its length | a {@link Packed} batch of that kind
 * </pre>
 *
 * The batch is the letter's record, or what was decoded from it.
 *
 * @param source the source by whose fields the batch is packed
 * @param outOfOrder whether the user accepts that the record may undo a newer one. Otherwise a change stays a letter, and so does a
 *     firing that left no mark in its row, or whose mark a fold has read.
 * @param foreign whether the letter may come from another cluster, whose epochs say nothing here. Only under the revised rules.
 * @param stream empty, or the stream in which a read task's record came. Only under the revised rules.
 */
public record Resent(
        byte[] key, String stage, String source, BatchKind kind, boolean outOfOrder, boolean foreign, String stream) {
    /** Added to the kind's ordinal. */
    private static final int OUT_OF_ORDER = 64, FOREIGN = 32, HAS_STREAM = 16;

    /**
     * A partition, an epoch, a count, and perhaps a time. If the record was resent and failed again, the epoch of its first failure follows,
     * and a hash of the {@link #queue} that it was resent from.
     */
    private static final Pattern KEY =
            Pattern.compile("(?<partition>\\d+)-(?<epoch>\\d{1,18})-\\d+(?:-\\d+-(?<first>\\d{1,18})-(?<queue>\\d+))?");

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

    /** The start of the cause of the letter that a record becomes again, if it would overwrite a newer value and lacks {@link #outOfOrder}. */
    public static final String OVERTAKEN =
            "the row may have been written since the record first failed, and the record would ";

    public Resent(byte[] key, String stage, String source, BatchKind kind) {
        this(key, stage, source, kind, false, false, "");
    }

    /** The epoch in which the record first failed, or 0 if that is not known. */
    public long failedEpoch() {
        return foreign ? 0 : failedEpoch(new String(key, StandardCharsets.UTF_8));
    }

    /** The same, for the letter with that key in the cluster that made it. */
    public static long failedEpoch(String key) {
        Matcher parts = KEY.matcher(key);
        if (!parts.lookingAt()) return 0;
        return Long.parseLong(parts.group(parts.group("first") == null ? "epoch" : "first"));
    }

    /**
     * Names the letters among which this one's place is known: those that one stage made in one epoch and partition. For a read task's
     * letters the stream stands for the partition, since only their offsets give their order.
     */
    public String queue() {
        String name = new String(key, StandardCharsets.UTF_8);
        Matcher parts = KEY.matcher(name);
        if (!parts.lookingAt()) return name;
        String partition = isReading(stage) ? stream : parts.group("partition");
        return String.join("\n", stage, source, parts.group("epoch"), partition, parts.group("queue"));
    }

    /** Whether a letter of that stage failed in a read task, after its sender had packed it. */
    public static boolean isReading(String stage) {
        return stage.equals(READING) || stage.equals(READING_BUNDLE) || stage.equals(READING_DATED_ROW);
    }

    /** The entry that sends a letter again whose record is packed. */
    public static byte[] entryOf(byte[] key, String stage, String source, byte[] record) {
        return entryOf(key, stage, source, record, false, false, "");
    }

    public static byte[] entryOf(
            byte[] key,
            String stage,
            String source,
            byte[] record,
            boolean outOfOrder,
            boolean foreign,
            String stream) {
        BatchKind kind = stage.equals(READING_DATED_ROW) ? BatchKind.DATED_ROWS : BatchKind.EVENTS;
        return new Resent(key, isReading(stage) ? READING : stage, source, kind, outOfOrder, foreign, stream)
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
        int kind = form & ~(OUT_OF_ORDER | FOREIGN | HAS_STREAM);
        if (kind < 0 || kind >= BatchKind.values().length || kind == BatchKind.RESENT_LETTERS.ordinal())
            throw new MalformedException("a dead letter holds no batch of kind " + kind);
        String stream = (form & HAS_STREAM) == 0 ? "" : new String(next(bytes, in), StandardCharsets.UTF_8);
        return new Resent(
                key,
                stage,
                source,
                BatchKind.values()[kind],
                (form & OUT_OF_ORDER) != 0,
                (form & FOREIGN) != 0,
                stream);
    }

    public byte[] toEntry(byte[] batch) {
        int flags = (outOfOrder ? OUT_OF_ORDER : 0) + (foreign ? FOREIGN : 0) + (stream.isEmpty() ? 0 : HAS_STREAM);
        return Packed.concat(
                Packed.sized(key),
                Packed.sized(stage.getBytes(StandardCharsets.UTF_8)),
                Packed.sized(source.getBytes(StandardCharsets.UTF_8)),
                new byte[] {(byte) (kind.ordinal() + flags)},
                stream.isEmpty() ? new byte[0] : Packed.sized(stream.getBytes(StandardCharsets.UTF_8)),
                batch);
    }

    private static byte[] next(byte[] bytes, PackedReader in) {
        return Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
    }
}
