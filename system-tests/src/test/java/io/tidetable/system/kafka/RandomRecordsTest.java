package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.names.SourceNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A source's decoder must find in each record what the format's own library finds. */
class RandomRecordsTest {
    private static final int SEEDS = Integer.getInteger("schemas", 150);
    private static final int RECORDS = 20;

    @AutoClose
    private final StubRegistry registry = new StubRegistry();

    RandomRecordsTest() throws IOException {}

    @Test
    void avroAgreesWithItsLibrary() throws Exception {
        for (int seed = 0; seed < SEEDS; seed++) compare("avro", seed, new RandomAvro(seed));
    }

    @Test
    void protobufAgreesWithItsLibrary() throws Exception {
        for (int seed = 0; seed < SEEDS; seed++) compare("protobuf", seed, new RandomProtobuf(seed));
    }

    private void compare(String format, int seed, RandomSchema schema) throws IOException {
        int id = registry.register(format.toUpperCase(Locale.ROOT), schema.text());
        List<Catalog.Field> fields = schema.sourceFields;
        var settings = Map.of(
                "format",
                format,
                "schema.registry.url",
                registry.url(),
                "schema.registry.basic.auth.user.info",
                StubRegistry.USER_INFO);
        var parsed =
                RecordFormat.parse(new Catalog.Source("events", fields, true), 0, Set.of(), SourceNames.NONE, settings);
        var decoder = new RecordDecoder(parsed, new FieldCensus(parsed));
        for (int i = 0; i < RECORDS; i++) {
            byte[] value = schema.nextValue();
            Map<String, Object> found = schema.read(value);
            Object[] expected =
                    new Row(decoder.batch().source(), new byte[0]).values().toArray();
            Arrays.setAll(
                    expected, field -> found.getOrDefault(fields.get(field).name(), expected[field]));
            boolean fits = Arrays.stream(expected)
                    .noneMatch(each -> each instanceof List<?> list && list.size() != RandomSchema.VECTOR);

            decoder.clear();
            boolean isEvent =
                    decoder.add(new ConsumerRecord<>("t", 0, i, null, ByteBuffer.wrap(StubRegistry.framed(id, value))));
            byte[] batch = decoder.batch().toBytes();
            var in = new PackedReader(batch, 0, batch.length);
            int from = in.skip(in.length()) + KafkaEntry.HEADER_BYTES;
            String decoded = isEvent
                    ? Arrays.deepToString(
                            new Row(decoder.batch().source(), Arrays.copyOfRange(batch, from, batch.length))
                                    .values()
                                    .toArray())
                    : Rejected.unpack(batch, from, batch.length).cause();
            var check = assertThat(decoded).as("seed %d, record %d of %s", seed, i, schema.text());
            if (fits) check.isEqualTo(Arrays.deepToString(expected));
            else check.contains("a longer list");
        }
    }
}
