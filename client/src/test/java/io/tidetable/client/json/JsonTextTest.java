package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.FakeCluster;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** The quick writer against Jackson's generator. */
class JsonTextTest {
    private static final Schema TABLE = new Schema(
            "t",
            1,
            Stream.concat(FakeCluster.ROW_FIELDS.stream(), Stream.of(FakeCluster.EVENT_FIELDS.get(1)))
                    .toList());
    private static final double[] ODD_NUMBERS = {0, -0.0, 1e7, 1e-3, Double.NaN, Double.NEGATIVE_INFINITY};
    private static final List<String> ODD_TEXTS = List.of("", "é", "😀", "\u2028", "\"", "\\");

    private final Random random = new Random(Long.getLong("seed", 1));

    @Test
    void anyRowIsWrittenAsJacksonWritesIt() {
        for (int i = 0; i < 20_000; i++) {
            byte[] sketch = new byte[random.nextInt(9)];
            random.nextBytes(sketch);
            Row row = Row.of(
                    TABLE,
                    List.of(
                            random.nextLong() >> random.nextInt(Long.SIZE),
                            random.nextBoolean() ? oddNumber() : Double.longBitsToDouble(random.nextLong()),
                            random.nextBoolean(),
                            (char) random.nextInt(128) + ODD_TEXTS.get(random.nextInt(ODD_TEXTS.size())),
                            sketch,
                            new float[] {(float) oddNumber(), Float.intBitsToFloat(random.nextInt())},
                            random.nextBoolean() ? "view" : "like"));

            assertThat(new JsonText(random.nextInt(64)).row(row).toBytes()).isEqualTo(byJackson(row));
        }
    }

    @Test
    void fieldsThatAnOlderRowLacksHaveTheirDefaults() {
        Row empty = new Row(TABLE, new byte[0]);

        assertThat(empty.toString()).isEqualTo(new String(byJackson(empty), UTF_8));
    }

    private double oddNumber() {
        return ODD_NUMBERS[random.nextInt(ODD_NUMBERS.length)];
    }

    private static byte[] byJackson(Row row) {
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = Json.FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            out.writeStartObject();
            for (int i = 0; i < TABLE.fields().size(); i++) {
                out.writeName(TABLE.fields().get(i).name());
                Object value = row.values().get(i);
                if (value instanceof float[] floats) {
                    out.writeStartArray();
                    for (float element : floats) out.writeNumber(element);
                    out.writeEndArray();
                } else if (value instanceof Long number) out.writeNumber(number.longValue());
                else if (value instanceof Double number) out.writeNumber(number.doubleValue());
                else if (value instanceof Boolean flag) out.writeBoolean(flag);
                else if (value instanceof byte[] binary) out.writeBinary(binary);
                else out.writeString((String) value);
            }
            out.writeEndObject();
        }
        return bytes.toByteArray();
    }
}
