package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.record.Spellings;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.DroppedFields;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** A source has gained the field amount and has dropped price.net.cents, so it reads nothing under price. */
class NestedRenameTest {
    private SourceSettings settings = source();

    @Test
    void jsonWithOnlyTheOldNameIsALetter() {
        assertThat(takesJson("{'id': 1, 'price': {'net': {'cents': 5}}}")).isFalse();
        assertThat(takesJson("{'price': {'a': [{}], 'net': {'b': {}, 'cents': null}}, 'id': 1}"))
                .isFalse();
        assertThat(takesJson("{'id': 1, 'price': {'net.cents': 5}}")).isFalse();
        settings = source(new JobSpec.Parameter("kafka.events.envelope", "payload"));
        assertThat(takesJson("{'payload': {'id': 1, 'price': {'net': {'cents': 5}}}}"))
                .isFalse();
        assertThat(takesJson("{'payload': {'id': 1}, 'price': {'net': {'cents': 5}}}"))
                .isTrue();
    }

    @Test
    void jsonWithTheNewNameOrWithoutTheOldOneIsApplied() {
        assertThat(takesJson("{'id': 1, 'price': {'net': {'cents': 'any'}}, 'amount': 5}"))
                .isTrue();
        for (String price : List.of("{'cents': 5}", "{'net': {'tax': 1}}", "{'net': 5}", "{}", "null", "'5'", "[{}]"))
            assertThat(takesJson("{'price': " + price + ", 'id': 1}")).as(price).isTrue();
    }

    @Test
    void avroIsALetterOnlyIfItsSchemaHasTheOldName() {
        String schema = """
                {"type": "record", "name": "Order", "fields": [{"name": "price", "type": ["null",
                  {"type": "record", "name": "Price", "fields": [{"name": "again", "type": ["null", "Price"]}, {"name": "net", "type":
                    {"type": "record", "name": "Net", "fields": [{"name": "MEMBER", "type": "long"}]}}]}]}]}""";
        for (String member : List.of("cents", "tax")) {
            Event event = event();
            var _ = new AvroReader(List.of(new SchemaText("order", schema.replace("MEMBER", member))), event);
            assertThat(takes(event)).isEqualTo(member.equals("tax"));
        }
    }

    @Test
    void soIsProtobuf() throws IOException {
        String schema = """
                syntax = "proto3";
                message Order { Price price = 1; }
                message Price { Price again = 1; Net net = 2; }
                message Net { int64 MEMBER = 1; }""";
        for (String member : List.of("cents", "tax")) {
            Event event = event();
            var types = new ProtoTypes(List.of(new SchemaText("order", schema.replace("MEMBER", member))));
            new ProtobufReader(types, event).read(new byte[1], 0, 1);
            assertThat(takes(event)).isEqualTo(member.equals("tax"));
        }
    }

    /** The elements of an array are read by another parser, which must agree. */
    private boolean takesJson(String value) {
        var decoder = new RecordDecoder(settings.format(), new FieldCensus(settings.format()));
        boolean taken = decoder.add(record(value), new Spellings(settings));
        assertThat(decoder.add(record("[" + value + "]"), new Spellings(settings)))
                .isEqualTo(taken);
        return taken;
    }

    private boolean takes(Event event) {
        try {
            new Spellings(settings).see(record(""), event.shape);
            return true;
        } catch (RefusedException e) {
            assertThat(e).hasMessageContainingAll("'amount'", "'price.net.cents'");
            return false;
        }
    }

    private Event event() {
        return new Event(settings.format(), new EventBatch(settings.format().schema()), _ -> {});
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String value) {
        return new ConsumerRecord<>(
                "orders", 0, 0, null, ByteBuffer.wrap(value.replace('\'', '"').getBytes(UTF_8)));
    }

    private static SourceSettings source(JobSpec.Parameter... more) {
        List<Catalog.Field> fields = Stream.of("id", "price.net.cents", "amount")
                .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
                .toList();
        var whole = new Catalog(2, List.of(), List.of(new Catalog.Source("events", fields, true)));
        Catalog catalog = DroppedFields.noted(whole, "events", Set.of("id", "amount"))
                .declaring(draft -> draft.firstWidths.put("events", 2));
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(more));
        parameters.add(new JobSpec.Parameter("kafka.events.topic", "orders"));
        parameters.add(new JobSpec.Parameter("kafka.events.missing", "amount,price.net.cents"));
        parameters.add(new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1"));
        return SourceSettings.parseAll(parameters, catalog).getFirst();
    }
}
