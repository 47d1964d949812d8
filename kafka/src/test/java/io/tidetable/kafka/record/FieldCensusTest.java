package io.tidetable.kafka.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.names.SourceNames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class FieldCensusTest {
    private final List<Catalog.Field> fields = Stream.of("cents", "unit_price", "former")
            .map(name -> new Catalog.Field(name, FieldType.INTEGER, 8, List.of(), Long.MIN_VALUE, false))
            .toList();
    private final RecordFormat format = RecordFormat.parse(
            new Catalog.Source("orders", fields, true), 0, Set.of("former"), SourceNames.NONE, Map.of());
    private final FieldCensus census = new FieldCensus(format);
    private final RecordDecoder decoder = new RecordDecoder(format, census);

    private void read(String... values) {
        for (String value : values)
            decoder.add(new ConsumerRecord<>("orders", 0, 0, null, ByteBuffer.wrap(value.getBytes(UTF_8))));
        decoder.clear();
    }

    @Test
    void aFieldThatItsProducerRenamesIsNamedUntilItArrivesAgain() {
        read("{\"cents\": 1, \"unit_price\": 2}", "{\"cents\": 1, \"unitPrice\": 2}");
        assertThat(census.note(Set.of()))
                .hasValue("fields [unitPrice] arrive and are not read, while [unit_price] have not arrived since");
        read("{\"unit_price\": 0, \"unitPrice\": 2}");
        assertThat(census.note(Set.of())).isEmpty();
        assertThat(census.unread()).containsExactly("unitPrice");
    }

    @Test
    void aFieldThatTheJobHasDroppedIsUnreadAndNotAbsent() {
        read("{\"cents\": 1, \"unit_price\": 2, \"former\": 3}");
        assertThat(census.unread()).containsExactly("former");
        assertThat(census.absent()).isEmpty();
    }

    @Test
    void nothingIsAbsentBeforeAnEventHasCome() {
        read("{bad");
        assertThat(census.absent()).isEmpty();
        read("{\"cents\": 1, \"unit_price\": null}");
        assertThat(census.absent()).containsExactly("unit_price");
        assertThat(census.note(Set.of())).isEmpty();
    }

    @Test
    void namesFromTheDataAreBounded() {
        read(IntStream.range(0, 1000)
                .mapToObj(i -> "{\"cents\": 1, \"\\n" + i + "x".repeat(200) + "\": 1}")
                .toArray(String[]::new));
        assertThat(census.unread()).hasSize(100).allMatch(name -> name.length() == 64 && name.startsWith("?"));
        assertThat(census.note(Set.of()).orElseThrow()).contains("and 80 more");
    }
}
