package io.tidetable.client.internal.update;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Listing;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A string need not be UTF-8, as when it holds a Kafka key. */
class BinaryStringsTest {
    private static final byte[] BINARY = {'a', (byte) 0xff};
    private static final Schema TABLE = new Schema(
            "rows",
            1,
            Stream.of("kept", "set")
                    .map(name -> new Catalog.Field(name, FieldType.STRING, 4, List.of(), Long.MIN_VALUE, false))
                    .toList());
    private static final Row ROW = Row.of(TABLE, List.of(BINARY, ""));
    private static final RowKey KEY = RowKey.of("rows", "a");

    @Test
    void anOverlayKeepsItsBytes() {
        var edit = new RowUpdate.Edit(1, false, new byte[] {1, (byte) 0xfe});
        var own = new SessionState.Own(KEY, new RowUpdate(1, KEY.key(), false, List.of(edit)), new Saved(2, 0));

        Row row = Overlay.apply(new ReadResult(1, false, false, ROW), TABLE, List.of(own))
                .row();

        assertThat(row.getBytes("kept")).isEqualTo(BINARY);
        assertThat(row.getBytes("set")).containsExactly(0xfe);
    }

    @Test
    void aListingsFilterComparesItsBytes() {
        var entry = new Listing.Entry(KEY.key(), ROW);

        assertThat(Listing.where(TABLE, "kept", "a\uFFFD")).rejects(entry);
        assertThat(Listing.where(TABLE, "set", "")).accepts(entry);
    }
}
