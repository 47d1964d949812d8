package io.tidetable.wire.derived;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One change in a row's history. A history's row has these one after another, oldest first:
 *
 * <pre>
 * length | batch time | epoch | cause | 1 if the row existed, plus 2 if it exists | length, account | for each field: number | length, before | length, after
 * </pre>
 *
 * @param account empty unless an update made it
 */
public record PastChange(
        long timeMillis, long epoch, Cause cause, boolean existed, boolean exists, String account, List<Value> values) {
    /** Fields of a history's row. The first has the batch time of the newest change that has been dropped. */
    public static final String DROPPED_THROUGH = "dropped_through", CHANGES = "changes";
    /** A change's time ends within this many bytes. */
    public static final int HEAD_BYTES = 15;

    /** Histories store the ordinal. */
    public enum Cause {
        FOLD,
        UPDATE,
        EXPIRY,
        IMPORT
    }

    private static final List<Cause> CAUSES = List.of(Cause.values());

    /** The values are {@link Packed}. */
    public record Value(int field, byte[] before, byte[] after) {}

    public byte[] encode() {
        var out = new ByteArrayOutputStream();
        put(out, timeMillis);
        put(out, epoch);
        put(out, CAUSES.indexOf(cause));
        put(out, (existed ? 1 : 0) | (exists ? 2 : 0));
        put(out, account.getBytes(StandardCharsets.UTF_8));
        for (Value value : values) {
            put(out, value.field);
            put(out, value.before);
            put(out, value.after);
        }
        return Packed.sized(out.toByteArray());
    }

    /** The batch time of the change that starts there. */
    public static long timeAt(byte[] changes, int at) {
        var in = new PackedReader(changes, at, changes.length);
        in.varint();
        return in.varint();
    }

    public static List<PastChange> decodeAll(byte[] changes) {
        List<PastChange> all = new ArrayList<>();
        for (var in = new PackedReader(changes, 0, changes.length); in.hasMore(); )
            all.add(decode(changes, new PackedReader(changes, in.skip(in.length()), in.position())));
        return all;
    }

    private static PastChange decode(byte[] bytes, PackedReader in) {
        long timeMillis = in.varint();
        long epoch = in.varint();
        Cause cause = CAUSES.get((int) in.varint());
        long flags = in.varint();
        String account = new String(sized(bytes, in), StandardCharsets.UTF_8);
        List<Value> values = new ArrayList<>();
        while (in.hasMore()) values.add(new Value((int) in.varint(), sized(bytes, in), sized(bytes, in)));
        return new PastChange(timeMillis, epoch, cause, (flags & 1) != 0, (flags & 2) != 0, account, values);
    }

    private static byte[] sized(byte[] bytes, PackedReader in) {
        return Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
    }

    private static void put(ByteArrayOutputStream out, long number) {
        for (; (number & ~0x7fL) != 0; number >>>= 7) out.write((int) (number | 0x80));
        out.write((int) number);
    }

    private static void put(ByteArrayOutputStream out, byte[] bytes) {
        put(out, bytes.length);
        out.writeBytes(bytes);
    }
}
