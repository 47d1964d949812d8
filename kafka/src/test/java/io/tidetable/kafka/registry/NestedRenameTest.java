package io.tidetable.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.time.JsonMeaning;
import io.tidetable.kafka.time.JsonSchemas;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A source has gained the field amount in place of price.net.cents, so it reads nothing under price. */
class NestedRenameTest {
    private SourceSettings settings = source();
    private EventBatch batch = new EventBatch(settings.format().schema());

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

    @Test
    void aSchemaWithBothNamesDoesNotExcuseAValueUnderTheOldOneAlone() throws IOException {
        Event avro = event();
        var reader = new AvroReader(List.of(new SchemaText("order", """
                {"type": "record", "name": "Order", "fields": [{"name": "amount", "type": ["null", "long"]},
                  {"name": "price", "type": {"type": "record", "name": "Price", "fields": [{"name": "net", "type":
                    {"type": "record", "name": "Net", "fields": [{"name": "cents", "type": ["null", "long"]}]}}]}}]}""")), avro);
        assertThat(List.of(takes(reader, avro, 0, 2, 10), takes(reader, avro, 0, 0), takes(reader, avro, 2, 0, 2, 10)))
                .containsExactly(false, true, true);

        Event proto = event();
        var protobuf = new ProtobufReader(new ProtoTypes(List.of(new SchemaText("order", """
                syntax = "proto3";
                message Order { int64 amount = 1; Price price = 2; }
                message Price { Net net = 1; }
                message Net { int64 cents = 1; }"""))), proto);
        assertThat(takes(protobuf, proto, 0, 18, 4, 10, 2, 8, 5)).isFalse();
        assertThat(takes(protobuf, proto, 0, 18, 2, 10, 0)).isTrue();
        assertThat(takes(protobuf, proto, 0, 8, 1, 18, 4, 10, 2, 8, 5)).isTrue();
    }

    private boolean takes(RegistryValues.ValueReader reader, Event event, int... value) throws IOException {
        read(reader, event, value);
        return takes(event);
    }

    private void read(RegistryValues.ValueReader reader, Event event, int... value) throws IOException {
        byte[] bytes = new byte[value.length];
        for (int i = 0; i < bytes.length; i++) bytes[i] = (byte) value[i];
        batch.discardEvent();
        event.begin();
        reader.read(bytes, 0, bytes.length);
        event.end();
    }

    @Test
    void aFormerNameIsReadAtAnyDepthAndMayHaveBecomeAnObject() throws IOException {
        settings = source(
                List.of("user", "price.cents", "user.id", "amount"),
                Set.of("user.id", "amount"),
                List.of(
                        new FormerName("user", FormerName.Fate.RENAMED, "user.id"),
                        new FormerName("price.cents", FormerName.Fate.RENAMED, "amount")));
        assertThat(takesJson("{'user': 1, 'price': {'cents': 5, 'tax': 1}}")).isTrue();
        assertThat(takesJson("{'user': {'id': 1}, 'amount': 5, 'extra': 0}")).isTrue();
        assertThat(takesJson("{'user': 1, 'price': {'pence': 5}}")).isFalse();

        Event avro = event();
        new AvroReader(List.of(new SchemaText("order", """
                {"type": "record", "name": "Order", "fields": [{"name": "extra", "type": "long"},
                  {"name": "user", "type": {"type": "record", "name": "User", "fields": [{"name": "id", "type": "long"}]}},
                  {"name": "price", "type": {"type": "record", "name": "Price", "fields": [{"name": "cents", "type": "long"}]}}]}""")), avro).read(new byte[] {0, 2, 10}, 0, 3);
        assertThat(takes(avro)).isTrue();
        assertThat(takeValues()).containsExactly(0L, 5L, 1L, 0L);

        Event protobuf = event();
        var types = new ProtoTypes(List.of(new SchemaText("order", """
                syntax = "proto3";
                message Order { User user = 1; Price price = 2; int64 extra = 3; }
                message User { int64 id = 1; }
                message Price { int64 cents = 1; }""")));
        new ProtobufReader(types, protobuf).read(new byte[] {0, 10, 2, 8, 1, 18, 2, 8, 5}, 0, 9);
        assertThat(takes(protobuf)).isTrue();
        assertThat(takeValues()).containsExactly(0L, 5L, 1L, 0L);
    }

    @Test
    void aSchemasDefaultNeverBeatsAValueUnderTheFieldsOtherName() throws IOException {
        settings = source(
                List.of("qty", "quantity"),
                Set.of("quantity"),
                List.of(new FormerName("qty", FormerName.Fate.RENAMED, "quantity")));
        Event proto = event();
        var protobuf = new ProtobufReader(new ProtoTypes(List.of(new SchemaText("order", """
                syntax = "proto2";
                message Order { optional int64 qty = 1 [default = 2]; optional int64 quantity = 2 [default = 1]; }"""))), proto);
        assertThat(valuesOf(protobuf, proto, 0, 8, 7)).containsExactly(7L, 0L);
        assertThat(valuesOf(protobuf, proto, 0, 16, 0)).containsExactly(0L, 0L);
        assertThat(valuesOf(protobuf, proto, 0)).containsExactly(0L, 1L);

        Event avro = event();
        var reader = new AvroReader(List.of(new SchemaText("order", """
                {"type": "record", "name": "Order", "fields": [{"name": "qty", "type": "long"}, {"name": "quantity", "type": "long"}]}""")), avro);
        assertThat(valuesOf(reader, avro, 14, 0)).containsExactly(7L, 0L);
    }

    private List<Object> valuesOf(RegistryValues.ValueReader reader, Event event, int... value) throws IOException {
        batch.clear();
        assertThat(takes(reader, event, value)).isTrue();
        return takeValues();
    }

    @Test
    void eachBranchOfAnAvroUnionHasOnlyItsOwnNames() throws IOException {
        String kinds = """
                {"type": "record", "name": "Order", "fields": [{"name": "amountCents", "type": "long"}]},
                {"type": "record", "name": "Refund", "fields": [{"name": "cents", "type": "long"}]}""";
        settings = source(List.of("cents"), Set.of("cents"), List.of());
        assertThat(List.of(misnamedIn("[" + kinds + "]", 0, 10), misnamedIn("[" + kinds + "]", 2, 10)))
                .containsExactly(true, false);

        settings = source(List.of("sale.cents"), Set.of("sale.cents"), List.of());
        String nested = """
                {"type": "record", "name": "Event", "fields": [{"name": "extra", "type": "long"}, {"name": "sale", "type": ["null", %s]}]}""".formatted(kinds);
        assertThat(List.of(misnamedIn(nested, 0, 0), misnamedIn(nested, 0, 2, 10), misnamedIn(nested, 0, 4, 10)))
                .containsExactly(false, true, false);
    }

    private boolean misnamedIn(String schema, int... value) throws IOException {
        Event event = event();
        read(new AvroReader(List.of(new SchemaText("order", schema)), event), event, value);
        return !new NameRule(settings).misnamed(event.shape).isEmpty();
    }

    @Test
    void aJsonUnionWhoseBranchesDisagreeAboutATimeIsALetter() {
        settings = source(List.of("at"), Set.of("at"), List.of());
        String micros = "{'type': 'integer', 'title': 'io.debezium.time.MicroTimestamp'}";
        String union = "{'oneOf': [{'properties': {'at': " + micros + "}}, {'properties': {'at': %s}}]}";
        for (String same : List.of(micros, "{'oneOf': [{'type': 'null'}, " + micros + "]}", "{'type': 'null'}"))
            assertThat(meaningOfAt(union.formatted(same))).isInstanceOf(JsonMeaning.Time.class);
        for (String other : List.of(micros.replace("Micro", ""), "{'type': 'integer'}"))
            assertThat(meaningOfAt(union.formatted(other))).isInstanceOf(JsonMeaning.Ambiguous.class);
    }

    private JsonMeaning meaningOfAt(String schema) {
        return JsonSchemas.inRegistry(
                        Map.of("", JsonMapper.shared().readTree(schema.replace('\'', '"'))), settings.format())
                .get("at");
    }

    @Test
    void anIgnoredMemberExcusesItsObjectAndNoOtherMember() {
        settings = source(
                List.of("id", "coupon"),
                Set.of("id", "coupon"),
                List.of(FormerName.ignored("meta.agent"), FormerName.ignored("trace")));
        assertThat(takesJson("{'id': 1, 'meta': {'agent': 'x'}, 'trace': {'span': 1}}"))
                .isTrue();
        assertThat(takesJson("{'id': 1, 'meta': {'agent': 'x', 'coupon': 1}}")).isFalse();
    }

    private List<Object> takeValues() {
        batch.endEvent();
        return new Row(batch.source(), Arrays.copyOfRange(batch.toBytes(), 1, batch.sizeBytes())).values();
    }

    /** The elements of an array are read by another parser, which must agree. */
    private boolean takesJson(String value) {
        var decoder = new RecordDecoder(settings.format(), new FieldCensus(settings.format()));
        boolean taken = decoder.add(record(value), new NameRule(settings));
        assertThat(decoder.add(record("[" + value + "]"), new NameRule(settings)))
                .isEqualTo(taken);
        return taken;
    }

    private boolean takes(Event event) {
        try {
            new NameRule(settings).see(record(""), event.shape);
            return true;
        } catch (RefusedException e) {
            assertThat(e).hasMessageContainingAll("'amount'", "'price.net.cents'");
            return false;
        }
    }

    private Event event() {
        batch = new EventBatch(settings.format().schema());
        return new Event(settings.format(), batch, _ -> {});
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String value) {
        return new ConsumerRecord<>(
                "orders", 0, 0, null, ByteBuffer.wrap(value.replace('\'', '"').getBytes(UTF_8)));
    }

    private static SourceSettings source(JobSpec.Parameter... more) {
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(more));
        parameters.add(new JobSpec.Parameter("kafka.events.missing", "id,amount"));
        return source(
                List.of("id", "price.net.cents", "amount"),
                Set.of("id", "amount"),
                List.of(new FormerName("price.net.cents", FormerName.Fate.REPLACED, "amount")),
                parameters.toArray(JobSpec.Parameter[]::new));
    }

    private static SourceSettings source(
            List<String> names, Set<String> declared, List<FormerName> former, JobSpec.Parameter... more) {
        List<Catalog.Field> fields = names.stream()
                .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
                .toList();
        var whole = new Catalog(2, List.of(), List.of(new Catalog.Source("events", fields, true)));
        Catalog catalog = DeclaredNames.noted(
                DroppedFields.noted(whole, "events", declared), "events", SourceNames.NONE.with(former));
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(more));
        parameters.add(new JobSpec.Parameter("kafka.events.topic", "orders"));
        parameters.add(new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1"));
        return SourceSettings.parseAll(parameters, catalog).getFirst();
    }
}
