package io.tidetable.client;

import io.tidetable.wire.PackedReader;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * Some rows of a scan.
 *
 * @param bytes in the form of {@code Reply.Page}
 */
public record RowPage(Schema table, byte[] bytes) {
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
