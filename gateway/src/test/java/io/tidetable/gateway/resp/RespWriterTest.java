package io.tidetable.gateway.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RespWriterTest {
    @Property(seed = "1", tries = 3000)
    void aVectorCanBeSetAgainFromItsText(@ForAll int firstBits, @ForAll int secondBits) {
        float[] floats = {
            Float.intBitsToFloat(firstBits), Float.NaN, Float.NEGATIVE_INFINITY, Float.intBitsToFloat(secondBits)
        };
        String reply = new String(new RespWriter(false).value(floats).toBytes(), StandardCharsets.UTF_8);
        String text = reply.lines().toList().getLast();

        assertThat(reply).isEqualTo("$" + text.length() + "\r\n" + text + "\r\n");
        assertThat((List<?>) Values.parse(new Catalog.Field("v", FieldType.FLOATS, 4, List.of(), 0, false), text))
                .map(number -> ((Number) number).floatValue())
                .containsExactly(floats[0], floats[1], floats[2], floats[3]);
    }
}
