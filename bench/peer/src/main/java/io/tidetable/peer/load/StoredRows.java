package io.tidetable.peer.load;

import io.lettuce.core.KeyValue;
import io.lettuce.core.api.StatefulRedisConnection;
import io.tidetable.bench.check.Column;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.peer.Input;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads rows from a shard, in the form that the model gives them. */
final class StoredRows {
    private StoredRows() {}

    /** @param rows takes each row's {@link Column}s; none if it is missing */
    static void read(
            StatefulRedisConnection<byte[], byte[]> shard, List<Target> targets, BiConsumer<Target, long[]> rows) {
        byte[][] keys = targets.stream()
                .flatMap(target -> Stream.of(Input.bytes(target.key()), Shards.moderationKey(target.key())))
                .toArray(byte[][]::new);
        Iterator<KeyValue<byte[], byte[]>> values = shard.sync().mget(keys).iterator();
        for (Target target : targets) {
            KeyValue<byte[], byte[]> row = values.next();
            byte[] moderation = values.next().getValueOrElse(Input.NO_TAIL);
            rows.accept(target, row.hasValue() ? columns(target.side(), row.getValue(), moderation) : new long[0]);
        }
    }

    private static long[] columns(Side side, byte[] packed, byte[] moderation) {
        byte[] row = Row.unpack(packed, side == Side.VIEWERS ? Row.VIEWER_NUMBERS : Row.VIDEO_NUMBERS);
        ByteBuffer moderated = ByteBuffer.wrap(Arrays.copyOf(moderation, DurableWriter.FLAG_AT + Long.BYTES));
        return Column.of(side).stream()
                .mapToLong(column -> switch (column) {
                    case VIEWS, WATCHES, LIKES, REPORTS -> Row.get(row, Row.VIEWS + column.ordinal());
                    case WATCH_MS -> Row.get(row, Row.WATCH_MS);
                    case DROPPED -> Row.get(row, Row.DROPPED);
                    case LABEL -> moderated.getLong(DurableWriter.LABEL_AT);
                    case STRIKES -> moderated.getLong(DurableWriter.STRIKES_AT);
                    case FLAG -> moderated.getLong(DurableWriter.FLAG_AT);
                    case WATCH_AVG -> Row.get(row, Row.WATCH_AVG);
                    case ABUSE_SCORE -> Row.get(row, Row.ABUSE_SCORE);
                    case LAST_TS -> Row.get(row, Row.LAST_TS);
                    case LAST_VIDEO ->
                        Side.VIDEOS.number(new String(
                                        row,
                                        Row.VIDEO_AT,
                                        (int) Row.get(row, Row.VIDEO_LENGTH),
                                        StandardCharsets.ISO_8859_1))
                                + 1L;
                    case MODEL -> digest(row);
                })
                .toArray();
    }

    private static long digest(byte[] row) {
        float[] model = new float[Row.MODEL_SIZE];
        for (int i = 0; i < model.length; i++) model[i] = Row.element(row, i);
        return Column.digest(model, 0, model.length);
    }
}
