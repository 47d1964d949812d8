package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class FieldSampleTest {
    private static final SourceSettings SOURCE = source(List.of("id", "price"));

    @Test
    void aFieldThatNoRecordHasBesideAnUnknownNameIsRefused() {
        assertThat(judge("{\"id\": 1, \"Price\": 2}"))
                .get()
                .asString()
                .contains("[price]", "[Price]", "--renamed events.NAME=FIELD")
                .doesNotContain("missing=");
        assertThat(judge("{\"key\": 1, \"cost\": 2}")).get().asString().contains("missing=id,price");
    }

    @Test
    void soIsOneThatRecordsStillLackBesideSuchAName() {
        assertThat(judge("{\"id\": 1, \"price\": 2}", "{\"id\": 1, \"more\": 2}"))
                .get()
                .asString()
                .contains("[more]", "kafka.events.missing=price");
    }

    @Test
    void eitherAloneIsUsualAndSoAreRecordsFromBeforeTheField() {
        assertThat(judge()).isEmpty();
        assertThat(judge("{\"schema\": {}, \"payload\": {\"id\": 1}}")).isEmpty();
        assertThat(judge("{\"id\": 1}")).isEmpty();
        assertThat(judge("{\"id\": 1, \"more\": 2}", "{\"id\": 1, \"price\": 2}", "{bad"))
                .isEmpty();
    }

    @Test
    void onlyTheFieldsThatAreNewInTheValueAreLookedFor() {
        assertThat(SOURCE.newFields(List.of(source(List.of("id"))))).containsExactly("price");
        assertThat(source(List.of("id", "price"), "missing", "price").newFields(List.of()))
                .containsExactly("id");
        assertThat(source(List.of("id", "price"), "field.id", "offset").newFields(List.of()))
                .containsExactly("price");
        assertThat(source(List.of("id"), "envelope", "payload").newFields(List.of(SOURCE)))
                .containsExactly("id");
    }

    @Test
    void allFieldsAreLookedForAgainIfTheRunningSettingsMayNotHaveShownAnyRecord() {
        List<String> id = List.of("id");
        SourceSettings avro = source(id, "format", "avro", "schema.registry.url", "http://127.0.0.1:1");
        assertThat(avro.newFields(List.of(SOURCE))).containsExactly("id");
        assertThat(source(id, "format", "avro", "schema.registry.url", "http://127.0.0.1:2")
                        .newFields(List.of(avro)))
                .containsExactly("id");
        assertThat(source(id, "bootstrap.servers", "127.0.0.1:2").newFields(List.of(SOURCE)))
                .containsExactly("id");
        assertThat(source(id, "max.poll.records", "9").newFields(List.of(SOURCE)))
                .isEmpty();
    }

    private static Optional<String> judge(String... values) {
        return FieldSample.judge(
                SOURCE,
                List.of(),
                Stream.of(values)
                        .map(value -> new ConsumerRecord<ByteBuffer, ByteBuffer>(
                                "orders", 0, 0, null, ByteBuffer.wrap(value.getBytes(UTF_8))))
                        .toList());
    }

    static SourceSettings source(List<String> names, String... setting) {
        List<Catalog.Field> fields = names.stream()
                .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
                .toList();
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(
                new JobSpec.Parameter("kafka.events.topic", "orders"),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1")));
        for (int i = 0; i < setting.length; i += 2)
            parameters.add(new JobSpec.Parameter("kafka.events." + setting[i], setting[i + 1]));
        return SourceSettings.parseAll(
                        parameters, new Catalog(1, List.of(), List.of(new Catalog.Source("events", fields, true))))
                .getFirst();
    }
}
