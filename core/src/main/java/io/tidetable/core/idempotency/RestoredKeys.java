package io.tidetable.core.idempotency;

import io.tidetable.core.message.LogEntry;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.codec.Varint;
import io.tidetable.wire.frame.FingerprintPage;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings a backup's idempotency keys into a partition's idempotency table. They travel in an update that changes nothing, so the log,
 * lineage and checkpoints keep them as they keep any request id. That update deletes a dead letter which does not exist, on
 * the condition that its record is the list of keys. A second such condition has a {@link FingerprintPage} or nothing, and a third
 * has each key's {@link RowTag}. A carrier of 0.6.0 or an earlier release has only the first condition.
 *
 * <pre>
 * each key:  high | low | body hash | epochs left, or their complement if it was not applied
 * </pre>
 */
public final class RestoredKeys {
    /** The high half of such an update's request id. No client may use it. */
    public static final long CARRIER = 0x7265_7374_6f72_6564L;

    private static final int KEY_BYTES = 4 * Long.BYTES;
    private static final int RECORD_FIELD = 3;

    private RestoredKeys() {}

    public static Request.Update carrier(long id, UsedKeys used, long epoch, double intervalMillis) {
        int bytes = used.keys().size() * KEY_BYTES;
        ByteBuffer out = ByteBuffer.allocate(bytes);
        ByteBuffer tags = ByteBuffer.allocate(used.keys().size() * Long.BYTES);
        for (UsedKeys.Key key : used.keys()) {
            tags.putLong(key.rowTag() == RowTag.NONE ? RowTag.UNKNOWN : key.rowTag());
            long epochs = (long) Math.ceil(key.millisLeft() / intervalMillis);
            // The next backup would take an id with just that life for one that a client made for itself.
            if (epochs == Limits.REQUEST_ID_EPOCHS) epochs++;
            out.putLong(key.high())
                    .putLong(key.low())
                    .putLong(key.bodyHash())
                    .putLong(key.applied() ? epochs : ~epochs);
        }
        byte[] name = (used.partition() + "-restored-keys").getBytes(StandardCharsets.UTF_8);
        List<RowUpdate.Edit> conditions =
                List.of(condition(out.array()), condition(used.fingerprints()), condition(tags.array()));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(0, name, true, conditions));
        return new Request.Update(id, 0, CARRIER, Partitioning.hash(body, 0, body.length), epoch, body);
    }

    private static RowUpdate.Edit condition(byte[] content) {
        byte[] value = new byte[Varint.varintSize(content.length) + content.length];
        System.arraycopy(content, 0, value, Packed.putVarint(value, 0, content.length), content.length);
        return RowUpdate.Edit.condition(RECORD_FIELD, value);
    }

    private static byte[] content(List<RowUpdate.Edit> conditions, int index) {
        if (index >= conditions.size()) return new byte[0];
        byte[] value = conditions.get(index).value();
        return Arrays.copyOfRange(
                value, value.length - new PackedReader(value, 0, value.length).length(), value.length);
    }

    /** How many keys a logged update carries at most. */
    static int most(LogEntry entry) {
        return entry.requestHigh() == CARRIER ? entry.body().length / KEY_BYTES : 0;
    }

    /** Adds a carrier's keys in the idempotency table's form. Their answers name its epoch, since the backup's epochs mean nothing here. */
    static void unpack(LogEntry carrier, LongBuffer out, Consumer<byte[]> fingerprints) {
        List<RowUpdate.Edit> conditions = RowUpdate.CODEC.decode(carrier.body()).edits();
        byte[] page = content(conditions, 1);
        if (page.length > 0) fingerprints.accept(page);
        ByteBuffer tags = ByteBuffer.wrap(content(conditions, 2));
        long position = Math.max(carrier.position(), ~carrier.position());
        for (ByteBuffer in = ByteBuffer.wrap(content(conditions, 0)); in.hasRemaining(); ) {
            out.put(in.getLong()).put(in.getLong()).put(in.getLong());
            long left = in.getLong();
            out.put(carrier.stamp()).put(left >= 0 ? position : ~position);
            out.put(carrier.stamp() + Math.max(left, ~left)).put(tags.hasRemaining() ? tags.getLong() : RowTag.UNKNOWN);
        }
    }
}
