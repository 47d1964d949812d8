package io.tidetable.client.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportPartsTest {
    @Test
    void aSmallPageOfLongZeroVectorsIsWrittenInBoundedParts() {
        var vector = new Catalog.Field("model", FieldType.FLOATS, 65_536, List.of(), 0, false);
        var packed = new ByteArrayOutputStream();
        // A key of one letter, and a row of one byte: a vector with no packed float.
        for (byte key = 'a'; key <= 'z'; key++) packed.writeBytes(new byte[] {1, key, 1, 0});
        var page = new RowPage(new Schema("t", 1, List.of(vector)), packed.toByteArray());
        var whole = new JsonText(0);
        ExportJson.write(whole, page, 7);

        List<byte[]> parts = new ArrayList<>();
        assertThat(ExportJson.writeInParts(parts::add, page, 7, ExportJson.Expiry.NONE, null))
                .isEqualTo(26);

        assertThat(parts).map(part -> part.length).allMatch(bytes -> bytes < 2 << 20);
        var joined = new ByteArrayOutputStream();
        parts.forEach(joined::writeBytes);
        assertThat(joined.toByteArray()).hasSizeGreaterThan(6 << 20).isEqualTo(whole.toBytes());
    }
}
