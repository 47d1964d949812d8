package io.tidetable.client;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Some rows of a scan.
 *
 * @param bytes in the form of {@code Reply.Part}
 */
public record RowPage(Schema table, byte[] bytes) {
    /** @param rows one or more, of one schema */
    public static RowPage of(List<Listing.Entry> rows) {
        var out = new ByteArrayOutputStream();
        byte[] length = new byte[Long.BYTES];
        for (Listing.Entry entry : rows)
            for (byte[] part : List.of(entry.key(), entry.row().packed())) {
                out.write(length, 0, Packed.putVarint(length, 0, part.length));
                out.writeBytes(part);
            }
        return new RowPage(rows.get(0).row().schema(), out.toByteArray());
    }

    public void forEach(BiConsumer<byte[], Row> keyAndRow) {
        PackedReader in = new PackedReader(bytes, 0, bytes.length);
        while (in.hasMore()) {
            byte[] key = next(in);
            keyAndRow.accept(key, new Row(table, next(in)));
        }
    }

    private byte[] next(PackedReader in) {
        int from = in.skip(in.length());
        return Arrays.copyOfRange(bytes, from, in.position());
    }
}
