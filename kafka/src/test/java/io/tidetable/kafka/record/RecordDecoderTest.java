package io.tidetable.kafka.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Row;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.KafkaFormat;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.names.SourceNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDecoderTest {
    private static final Catalog.Field NUMBER = field("x", FieldType.INTEGER);
    private static final Catalog.Field TEXT = field("y", FieldType.STRING);
    private static final Catalog.Field RAW = field("raw", FieldType.BYTES);

    private FieldCensus census;
    private RecordDecoder decoder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"z": [1], "x": 4}                          | [4, ]
            {"x": 4, "score": NaN}                      | [4, ]
            ^^^^@{"x": 4}                               | [4, ]
            [{"x": 4}, {"y": "\\u0061"}]                | [4, ][0, a]
            ^^^^@ [{"x": 4}]                            | [4, ]
            []                                          | ''
            {"x": 4, "schema": 1, "payload": {"x": 5}}  | [4, ]
            """)
    void readsJsonAsProducersWriteIt(String value, String events) {
        use(Map.of(), NUMBER, TEXT);
        assertThat(events(value.replace('^', '\0'))).isEqualTo(events);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', nullValues = "null", textBlock = """
            {"x":                               | malformed JSON
            ''                                  | JSON object
            null                                | kafka.events.field.NAME=tombstone
            {"schema": {}, "payload": {"x": 1}} | kafka.events.envelope=payload
            ^^^^@avro                           | Avro or Protobuf
            [{"x": 1}, {"x": "one"}]            | element 2 of the array: field 'x'
            [{"x": 1}, 2]                       | element 2 of the array
            [{"x": 1}                           | malformed JSON
            """)
    void aBadRecordIsOneLetterWithItsPlaceCauseAndBytes(String given, String cause) {
        use(Map.of(), NUMBER, TEXT);
        String value = given == null ? null : given.replace('^', '\0');
        Rejected letter = letter(value);
        assertThat(letter.cause())
                .startsWith("topic clicks, partition 3, offset 99: ")
                .contains(cause);
        assertThat(KeptRecord.CODEC.decode(letter.input()).toRecord().value()).isEqualTo(fetched(value));
        assertThat(events("[{\"x\": 7}]")).isEqualTo("[7, ]");
    }

    @ParameterizedTest
    @CsvSource({
        "y, key, '[4, ann]'",
        "y, header:trace, '[4, 12]'",
        "x, header:trace, '[12, b]'",
        "y, header:none, '[4, ]'",
        "y, topic, '[4, clicks]'",
        "x, timestamp, '[1700, b]'",
        "x, partition, '[3, b]'",
        "x, offset, '[99, b]'"
    })
    void aPartOfTheRecordTakesAMembersPlace(String field, String part, String event) {
        use(Map.of("field." + field, part), NUMBER, TEXT);
        assertThat(events("{\"x\": 4, \"y\": \"b\"}")).isEqualTo(event);
        assertThat(events("[{\"\\u0078\": 4, \"y\": \"b\"}]")).isEqualTo(event);
        assertThat(census.unread()).isEmpty();
    }

    @Test
    void aPartMustFitItsField() {
        assertThatThrownBy(() -> use(Map.of("field.y", "timestamp"), TEXT)).hasMessageContaining("of type integer");
        assertThatThrownBy(() -> use(Map.of("field.y", "header"), TEXT)).hasMessageContaining("header:NAME");
        use(Map.of("field.x", "key"), NUMBER, TEXT);
        assertThat(letter("{}").cause()).contains("field 'x' takes a 64-bit integer");
    }

    @Test
    void aTombstoneIsAnEventIfAFieldSaysSo() {
        use(Map.of("field.y", "key", "field.gone", "tombstone"), NUMBER, TEXT, field("gone", FieldType.BOOLEAN));
        assertThat(events(null) + events("{\"x\": 1}")).isEqualTo("[0, ann, true][1, ann, false]");
    }

    @Test
    void aFieldThatTheJobHasDroppedDoesNotMakeTheValueJson() {
        var both = new Catalog(2, List.of(), List.of(new Catalog.Source("events", List.of(RAW, NUMBER), true)));
        Catalog rolledBack = DroppedFields.noted(both, "events", Set.of("raw"));
        useAsDeployed(rolledBack);
        decoder.add(record("{}"));
        assertThat(content(only())).startsWith(2, '{', '}');

        useAsDeployed(DroppedFields.noted(rolledBack, "events", Set.of("raw", "x")));
        assertThat(letter("{a").cause()).contains("malformed JSON");
    }

    @Test
    void aMemberOfAnotherTypeUnderADroppedFieldsNameIsIgnored() {
        var both = new Catalog(2, List.of(), List.of(new Catalog.Source("events", List.of(NUMBER, TEXT), true)));
        Catalog dropped = DroppedFields.noted(both, "events", Set.of("y"));
        useAsDeployed(dropped);
        assertThat(decoder.add(record("{\"x\": \"SPRING\", \"y\": \"a\"}"))).isTrue();
        assertThat(KafkaFormat.of(dropped, 0, List.of())).isNotEqualTo(KafkaFormat.of(both, 0, List.of()));
    }

    @Test
    void aResendDoesNotApplyARecordThatSpellsAFieldInAnotherWay() {
        useAsDeployed(new Catalog(2, List.of(), List.of(new Catalog.Source("events", List.of(NUMBER, TEXT), true))));
        assertThat(letter("{\"X\": 5}").cause()).contains(NameRule.MISNAMED, "[x, y]", "[X]");
    }

    private void useAsDeployed(Catalog catalog) {
        var parameters = List.of(
                new JobSpec.Parameter("kafka.events.topic", "clicks"),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "localhost:9092"));
        decoder = RecordDecoder.of("events", parameters, catalog).orElseThrow();
    }

    @Test
    void aSingleBytesFieldTakesTheValueAsItIs() {
        use(Map.of("field.y", "key"), RAW, TEXT);
        decoder.add(record("{a"));
        assertThat(content(only())).containsExactly(2, '{', 'a', 3, 'a', 'n', 'n');

        Rejected large = letter("z".repeat(2 << 20));
        assertThat(large.cause()).contains("at most 8 bytes");
        decoder.addAgain(large.input());
        assertThat(rejected(only()).cause()).contains("offset 99: the record was too large to keep");
    }

    @Test
    void aLetterIsDecodedAgainUnderOtherSettings() {
        use(Map.of(), NUMBER, TEXT);
        byte[] kept = letter("{\"schema\": {}, \"payload\": {\"after\": {\"x\": 1, \"z\": 2}}}")
                .input();
        use(Map.of("envelope", "payload.after", "field.y", "header:trace"), NUMBER, TEXT);
        decoder.addAgain(kept);
        assertThat(show(content(only()))).isEqualTo("[1, 12]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"payload": {"before": {"x": 7}, "after": null}}           | NAME=tombstone
            {"schema": null, "payload": null}                          | NAME=tombstone
            {"after": {"x": 7}}                                        | lacks the object
            {"payload": {"op": "t"}}                                   | lacks the object
            [{"payload": {"after": {"x": 7}}}, {"payload": {}}]        | element 2 of the array: the value lacks
            """)
    void aRecordWithoutItsEnvelopeIsNoEventOfDefaults(String value, String cause) {
        use(Map.of("envelope", "payload.after", "field.y", "key"), NUMBER, TEXT);
        assertThat(letter(value).cause()).contains(cause);
        assertThat(events("{\"payload\": {\"after\": {}}}")).isEqualTo("[0, ann]");
    }

    @Test
    void aNullEnvelopeIsATombstone() {
        use(Map.of("envelope", "payload.after", "field.gone", "tombstone"), NUMBER, field("gone", FieldType.BOOLEAN));
        assertThat(events("{\"payload\": {\"after\": null}}")).isEqualTo("[0, true]");
        assertThat(events("{\"payload\": {\"after\": {\"x\": null}}}")).isEqualTo("[0, false]");
    }

    @Test
    void aLetterWithTheFormerNameOfAFieldIsNotAppliedWithTheDefault() {
        List<Catalog.Field> fields = List.of(field("cents", FieldType.INTEGER), field("amount", FieldType.INTEGER));
        Catalog renamed = DroppedFields.noted(
                        new Catalog(2, List.of(), List.of(new Catalog.Source("events", fields, true))),
                        "events",
                        Set.of("amount"))
                .declaring(draft -> draft.firstWidths.put("events", 1));
        var parameters = List.of(
                new JobSpec.Parameter("kafka.events.topic", "t"),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1"));
        RecordDecoder ofLetters =
                RecordDecoder.of("events", parameters, renamed).orElseThrow();
        assertThat(ofLetters.add(record("{\"cents\": 250}"))).isFalse();
        assertThat(ofLetters.add(record("{\"cents\": 250, \"amount\": 250}"))).isTrue();
    }

    private static Catalog.Field field(String name, FieldType type) {
        return new Catalog.Field(name, type, 8, List.of(), Long.MIN_VALUE, false);
    }

    private void use(Map<String, String> settings, Catalog.Field... fields) {
        var format = RecordFormat.parse(
                new Catalog.Source("events", List.of(fields), true), 0, Set.of(), SourceNames.NONE, settings);
        census = new FieldCensus(format);
        decoder = new RecordDecoder(format, census);
    }

    @Test
    void forEventTimeAnEntryCarriesItsRecordsTimestamp() {
        use(Map.of(), field("at", FieldType.INTEGER));
        decoder.keepTimestamps();
        long timestamp = 1_750_000_000_000L;
        for (String value : List.of("{\"at\": 5}", "[{\"at\": 5}]")) {
            decoder.add(record(value));
            byte[] plain = only();
            assertThat(KafkaEntry.stampAt(plain, 0, plain.length))
                    .as("one of 1970")
                    .isEqualTo(KafkaEntry.NO_STAMP);
            decoder.add(record(value, timestamp));
            assertThat(only())
                    .startsWith(KafkaEntry.stamp(timestamp))
                    .endsWith(plain)
                    .hasSize(KafkaEntry.STAMP_BYTES + plain.length);
        }
        decoder.add(record("no JSON", timestamp));
        assertThat(rejected(only()).cause()).contains("offset 99");
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String value) {
        return record(value, 1700);
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String value, long timestamp) {
        var headers = new RecordHeaders();
        headers.add("trace", "11".getBytes(UTF_8))
                .add("trace", "12".getBytes(UTF_8))
                .add("none", null);
        return new ConsumerRecord<>(
                "clicks",
                3,
                99,
                timestamp,
                TimestampType.CREATE_TIME,
                0,
                0,
                fetched("ann"),
                fetched(value),
                headers,
                Optional.empty());
    }

    /** What is fetched lies inside a larger array. */
    private static ByteBuffer fetched(String text) {
        byte[] padded = ("<<" + text + ">>").getBytes(UTF_8);
        return text == null ? null : ByteBuffer.wrap(padded).slice(2, padded.length - 4);
    }

    private String events(String value) {
        decoder.add(record(value));
        byte[] event = only();
        if (KafkaEntry.at(event, 0, event.length) == KafkaEntry.EVENT) return show(content(event));
        assertThat(KafkaEntry.at(event, 0, event.length)).isEqualTo(KafkaEntry.BUNDLE);
        return String.join(
                "",
                split(event, KafkaEntry.HEADER_BYTES).stream().map(this::show).toList());
    }

    private Rejected letter(String value) {
        decoder.add(record(value));
        return rejected(only());
    }

    private static Rejected rejected(byte[] event) {
        assertThat(KafkaEntry.at(event, 0, event.length)).isEqualTo(KafkaEntry.REJECTED);
        return Rejected.unpack(event, KafkaEntry.HEADER_BYTES, event.length);
    }

    private static byte[] content(byte[] event) {
        assertThat(KafkaEntry.at(event, 0, event.length)).isEqualTo(KafkaEntry.EVENT);
        return Arrays.copyOfRange(event, KafkaEntry.HEADER_BYTES, event.length);
    }

    private String show(byte[] event) {
        return new Row(decoder.batch().source(), event).values().toString();
    }

    /** Each record takes one place in the batch. */
    private byte[] only() {
        List<byte[]> events = split(decoder.batch().toBytes(), 0);
        assertThat(events).hasSize(1);
        decoder.clear();
        return events.getFirst();
    }

    private static List<byte[]> split(byte[] batch, int from) {
        List<byte[]> events = new ArrayList<>();
        for (PackedReader in = new PackedReader(batch, from, batch.length); in.hasMore(); )
            events.add(Arrays.copyOfRange(batch, in.skip(in.length()), in.position()));
        return events;
    }
}
