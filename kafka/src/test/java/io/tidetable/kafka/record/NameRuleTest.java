package io.tidetable.kafka.record;

import static io.tidetable.wire.names.FormerName.Fate.RENAMED;
import static io.tidetable.wire.names.FormerName.Fate.REPLACED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Row;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.upgrade.FieldHistory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import io.tidetable.wire.upgrade.RevisedRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** A record is written as the names that it has, each with the value 1. A source's fields have a minus if the job has dropped them. */
class NameRuleTest {
    private static final String APPLIED = "";

    private Catalog catalog = declared("id price");
    private List<String> settings = List.of();
    private FieldHistory history = FieldHistory.NONE;

    @Test
    void noRecordIsAppliedWithTheDefaultOfARenamedFieldWhateverCameBeforeIt() {
        var settings = settings();
        var decoder = new RecordDecoder(settings.format(), new FieldCensus(settings.format()));
        var rule = new NameRule(settings);
        for (int turn = 0; turn < 3; turn++) {
            for (String whole : List.of("id price amount", "id price", "id"))
                assertThat(decoder.add(record(json(whole)), rule)).isTrue();
            assertThat(rule.takeRefused()).isFalse();
            for (String renamed : List.of(json("id amount"), json("id Price"), "[" + json("id amount") + "]"))
                assertThat(decoder.add(record(renamed), rule)).isFalse();
            assertThat(rule.takeRefused()).isTrue();
        }
    }

    @Test
    void optionalFieldsExtraFieldsAndNullsAreOrdinaryByThemselves() {
        assertApplied("id", "id price extra");
        assertThat(causeOf("{\"id\": 1, \"price\": null, \"other\": 0}")).isEqualTo(APPLIED);
    }

    @Test
    void anotherKindOfRecordIsAppliedOnceTheOperatorDoesWhatItsLetterSays() {
        catalog = declared("id price coupon");
        settings = List.of("missing=coupon");
        String cause = causeOf(json("id reason"));
        assertThat(cause).contains(NameRule.MISNAMED, "[price]", "[reason]", "--renamed events.NAME=FIELD");
        var advice = Pattern.compile("kafka.events.(missing=[a-z,]+)").matcher(cause);
        assertThat(advice.find()).isTrue();
        settings = List.of(advice.group(1));
        assertApplied("id reason", "id price locale");
        assertLetters("key price");
    }

    @Test
    void theJobMayDeclareTheSame() {
        catalog = DeclaredNames.noted(catalog, "events", new SourceNames(List.of(), List.of("price")));
        assertApplied("id reason");
        assertLetters("key price");
    }

    @Test
    void anOptionalFieldThatIsSpeltAnewIsALetterAtOnce() {
        catalog = declared("id tip_cents");
        settings = List.of("missing=tip_cents");
        assertLetters("id tipCents", "id TIP-CENTS");
        assertThat(causeOf(json("id tipCents")))
                .contains("--drop field:events.NAME")
                .doesNotContain("missing=");
        assertApplied("id", "id locale", "id tip_cents tipCents");
    }

    @Test
    void anOptionalFieldThatGivesWayToANewNameMakesLettersAlsoForTheNextReader() {
        catalog = RevisedRules.under(Format.CURRENT, catalog);
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 100, "id price locale", "id locale")).isZero();
        assertThat(lettersAmong(rule, OptionalFields.LEAST_GAP, "id cost locale", "id cost locale"))
                .isGreaterThanOrEqualTo(OptionalFields.LEAST_GAP);

        var next = new NameRule(settings());
        next.resume(rule.state());
        assertThat(lettersAmong(next, 10, "id cost")).isEqualTo(10);
        assertThat(lettersAmong(next, 10, "id locale")).isZero();
    }

    @Test
    void newNamesAndOtherKindsOfRecordAreOrdinaryWhileAnOptionalFieldStillComes() {
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 1, "id price")).isZero();
        assertThat(lettersAmong(rule, 500, "id reason")).isZero();
        assertThat(lettersAmong(rule, 500, "id price", "id", "id reason")).isZero();
        assertThat(lettersAmong(rule, 500, "id locale", "id price locale", "id voucher"))
                .isZero();
        assertThat(lettersAmong(rule, 5000, "id reason locale")).isZero();
    }

    @Test
    void noRecordIsAppliedAfterAnOptionalFieldThatIsSeldomAbsentGetsAnUnrelatedName() {
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 100, "id price", "id price", "id")).isZero();

        assertThat(lettersAmong(rule, 1, "id cost")).isOne();
        assertThat(lettersAmong(rule, 200, "id cost", "id cost", "id")).isEqualTo(400);
    }

    @Test
    void aLaterRecordWithTheFieldClearsANewNameOfDoubt() {
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 100, "id price", "id price", "id")).isZero();

        assertThat(lettersInOneFetch(rule, 10, "id locale", "id price locale")).isZero();
        assertThat(lettersAmong(rule, 1, "id locale")).isZero();
        assertThat(lettersInOneFetch(rule, 10, "id reason", "id reason", "id price"))
                .isZero();
    }

    @Test
    void withoutLookingAheadANewNameMakesLettersOnlyUntilTheFieldComesAgain() {
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 100, "id price", "id price", "id")).isZero();

        assertThat(lettersAmong(rule, 500, "id price locale", "id locale")).isZero();
        assertThat(lettersAmong(rule, 500, "id reason", "id reason", "id price"))
                .isEqualTo(2);
    }

    /** The README lists this. Such records look like those of a new kind of event. */
    @Test
    void expectedToFailNoRecordIsAppliedAfterSomeProducersGiveAnOptionalFieldAnUnrelatedName() {
        settings = List.of("missing=price");
        var rule = new NameRule(settings());
        assertThat(lettersAmong(rule, 100, "id price")).isZero();
        long letters = lettersAmong(rule, 10, "id cost", "id price");
        assertThatThrownBy(() -> assertThat(letters).isEqualTo(10)).isInstanceOf(AssertionError.class);
    }

    /** Each record comes in a fetch of its own, so the rule cannot look ahead. */
    private long lettersAmong(NameRule rule, int turns, String... records) {
        return Collections.nCopies(turns, List.of(records)).stream()
                .flatMap(List::stream)
                .mapToLong(names -> lettersInOneFetch(rule, 1, names))
                .sum();
    }

    private long lettersInOneFetch(NameRule rule, int turns, String... records) {
        var decoder = decoder();
        var fetched = Collections.nCopies(turns, List.of(records)).stream()
                .flatMap(List::stream)
                .map(names -> record(json(names)))
                .toList();
        rule.expect(fetched);
        return fetched.stream().filter(record -> !decoder.add(record, rule)).count();
    }

    @Test
    void aFormerNameThatSaysTimeGoesOnTakingTimes() {
        catalog = declared("-expires_at ban_until", new FormerName("expires_at", RENAMED, "ban_until"));
        assertThat(valuesOf("{\"expires_at\": \"1970-01-01T00:00:07Z\"}")).containsExactly(7000L, 0L);
    }

    @Test
    void aFieldsOwnNameCountsEvenIfItsValueIsZeroAndFormerNamesMustAgree() {
        catalog = declared(
                "-cents -amount total",
                new FormerName("cents", RENAMED, "amount"),
                new FormerName("amount", RENAMED, "total"));
        assertThat(valuesOf("{\"cents\": 999, \"total\": 0}")).containsExactly(0L, 0L, 0L);
        assertThat(valuesOf("{\"cents\": 999, \"total\": null}")).containsExactly(999L, 0L, 0L);
        assertThat(valuesOf("{\"cents\": 5, \"amount\": 5}")).containsExactly(5L, 5L, 0L);
        assertThat(causeOf("{\"cents\": 999, \"amount\": 0}")).contains("different values");
    }

    @Test
    void connectsDecimalsAreDecoded() {
        settings = List.of("envelope=payload");
        String value = """
                {"schema": {"fields": [{"field": "price", "name": "org.apache.kafka.connect.data.Decimal",
                  "parameters": {"scale": "%s"}}]}, "payload": {"price": %s}}""";
        assertThat(valuesOf(value.formatted(0, "\"1234\""))).containsExactly(0L, -2_658_824L);
        assertThat(valuesOf(value.formatted(1, "\"A1I=\""))).containsExactly(0L, 85L);
        assertThat(valuesOf(value.formatted(2, 85))).containsExactly(0L, 85L);
        assertThat(causeOf(value.formatted(2, "\"1234\""))).contains("-26588.24");
        assertThat(causeOf(value.formatted(2, "\"8.5\""))).contains("base 64");
    }

    @Test
    void anIgnoredNameLeavesTheFieldProtectedAgainstAnyOther() {
        catalog = declared("id -agent price coupon", FormerName.ignored("agent"), FormerName.ignored("trace"));
        assertApplied("id agent price", "id agent trace");
        assertLetters("id agent amount");
    }

    @Test
    void everyFormerNameGivesItsValueThroughAnyNumberOfRenames() {
        catalog = declared(
                "id -cents -amount total",
                new FormerName("cents", RENAMED, "amount"),
                new FormerName("amount", RENAMED, "total"));
        assertThat(eventOf("id cents extra")).containsExactly(1L, 1L, 0L, 0L);
        assertThat(eventOf("id amount extra")).containsExactly(1L, 0L, 1L, 0L);
        assertLetters("id sum");
        assertThat(causeOf("{\"id\": 1, \"cents\": \"many\"}")).contains("'total'");

        settings = List.of("missing=amount,total");
        assertThat(eventOf("id cents")).containsExactly(1L, 1L, 0L, 0L);
        assertApplied("id sum");
    }

    @Test
    void aTimeUnderAFormerNameGetsTheUnitOfThePresentOne() {
        catalog = declared(
                "-paid paid_at_s -due due_at",
                new FormerName("paid", RENAMED, "paid_at_s"),
                new FormerName("due", RENAMED, "due_at"));
        settings = List.of("envelope=payload");
        assertThat(valuesOf("""
                {"schema": {"fields": [{"field": "paid", "name": "io.debezium.time.MicroTimestamp"},
                  {"field": "due", "name": "io.debezium.time.Date"}]}, "payload": {"paid": 7000000, "due": 1}}""")).containsExactly(7L, 0L, 86_400_000L, 0L);
        assertThat(valuesOf("""
                {"payload": {"paid": "1970-01-01T00:00:07Z", "due": "1970-01-02T00:00:00Z"}}""")).containsExactly(7L, 0L, 86_400_000L, 0L);
    }

    @Test
    void aParameterThatFillsAFieldFollowsItsRename() {
        catalog = declared("id -at when", new FormerName("at", RENAMED, "when"));
        settings = List.of("field.at=offset");
        assertThat(eventOf("id at extra")).containsExactly(1L, 0L, 7L);
    }

    @Test
    void oneThatFillsAReplacedFieldMakesLettersOfRecordsThatLackTheSuccessor() {
        catalog = declared("id -at at_us", new FormerName("at", REPLACED, "at_us"));
        settings = List.of("field.at=offset");
        assertThat(causeOf(json("id"))).contains("no longer reads 'at'");
        assertApplied("id at_us");
    }

    @Test
    void aTombstoneIsALetterOnceItsFieldHasBeenDropped() {
        var deleted = new Catalog.Field("deleted", FieldType.BOOLEAN, 0, List.of(), Long.MIN_VALUE, false);
        var id = new Catalog.Field("id", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
        catalog = new Catalog(2, List.of(), List.of(new Catalog.Source("events", List.of(id, deleted), true)));
        settings = List.of("field.deleted=tombstone");
        var tombstone = new ConsumerRecord<ByteBuffer, ByteBuffer>("orders", 0, 7, null, null);
        assertThat(decoder().add(tombstone)).isTrue();
        catalog = DroppedFields.noted(catalog, "events", Set.of("id"));
        assertThat(decoder().add(tombstone)).isFalse();
    }

    @Test
    void aReplacedNameAloneIsALetterWhateverMissingSays() {
        catalog = declared(
                "id -cents -amount total",
                new FormerName("cents", RENAMED, "amount"),
                new FormerName("amount", REPLACED, "total"),
                new FormerName("never_read", REPLACED, "total"));
        for (String missing : List.of("id", "total", "amount,total", "total/cents,total")) {
            settings = List.of("missing=" + missing);
            assertLetters("id cents", "id amount", "id never_read");
            assertApplied("id", "id cents total");
        }
    }

    @Test
    void aNullDoesNotStandInForAReplacedValue() {
        catalog = declared(
                "id -cents dollars",
                new FormerName("cents", REPLACED, "dollars"),
                new FormerName("price.pence", REPLACED, "dollars"));
        for (String old : List.of("\"cents\": %s", "\"price\": {\"pence\": %s}"))
            for (String form : List.of("%s", "[%s]")) {
                String record = form.formatted("{\"id\": 1, " + old + ", \"dollars\": %s}");
                assertThat(causeOf(record.formatted(500, null))).contains(NameRule.MISNAMED, "no longer reads");
                assertThat(causeOf(record.formatted(50, 0))).isEqualTo(APPLIED);
                assertThat(causeOf(record.formatted(null, null))).isEqualTo(APPLIED);
            }
    }

    @Test
    void aRecordIsMisnamedAlsoIfItLacksEveryFieldAndSoItsKey() {
        var key = new Catalog.Field("user_id", FieldType.STRING, 9, List.of(), Long.MIN_VALUE, true);
        catalog = new Catalog(2, List.of(), List.of(new Catalog.Source("events", List.of(key), true)));
        assertLetters("userId");
    }

    @Test
    void aRenameLeavesAnUnrelatedOptionalFieldAlone() {
        catalog = declared("id -cents amount coupon", new FormerName("cents", RENAMED, "amount"));
        for (String missing : List.of("amount,cents,coupon", "id")) {
            settings = List.of("missing=" + missing);
            assertApplied("id cents amount", "id cents");
        }
    }

    @Test
    void whatAnEarlierReleaseInferredHoldsUnlessMissingDeniedIt() {
        catalog = released("id agent -cents amount");
        for (String missing : List.of("id", "cents,amount")) {
            settings = List.of("missing=" + missing);
            assertLetters("id cents");
        }
        for (String missing : List.of("amount", "cents,amount,amount/cents")) {
            settings = List.of("missing=" + missing);
            assertApplied("id agent cents");
        }
    }

    @Test
    void itsAdviceAboutASecondRenameLeavesTheFirstInForce() {
        catalog = released("id agent -cents -amount total");
        settings = List.of("missing=amount,total");
        assertLetters("id agent cents", "id agent amount");
    }

    @Test
    void aNewerNameThatItDroppedIsUnknown() {
        catalog = released("id agent cents -amount");
        assertLetters("id agent amount");
    }

    @Test
    void whatItHadFoundOrdinaryInAPartitionStaysSoAndNothingElse() {
        int reason = ("reason".hashCode() * 0x9E3779B1) >>> 12;
        history = new FieldHistory(2, List.of(reason), 0, List.of(new FieldHistory.Absence(1, 3, 0, 0, 4, 0)));
        assertApplied("id reason");
        assertLetters("id amount", "id reason amount", "price reason");

        var alarming = new FieldHistory.Absence(1, 3, 0, 1000, 4, 0);
        history = new FieldHistory(2, List.of(reason), 0, List.of(alarming));
        assertLetters("id reason");
    }

    @Test
    void missingMustNameFields() {
        for (String entry : List.of("cost", "price/", "/id", "price/i", "price/id/id")) {
            settings = List.of("missing=" + entry);
            assertThatThrownBy(this::settings).hasMessageContaining("no field of the source");
        }
    }

    private void assertApplied(String... records) {
        for (String names : records) assertThat(causeOf(json(names))).as(names).isEqualTo(APPLIED);
    }

    private void assertLetters(String... records) {
        for (String names : records) assertThat(causeOf(json(names))).as(names).contains(NameRule.MISNAMED);
    }

    private String causeOf(String json) {
        var decoder = decoder();
        var rule = new NameRule(settings());
        rule.excuse(history);
        return decoder.add(record(json), rule)
                ? APPLIED
                : new String(decoder.batch().toBytes(), UTF_8);
    }

    private List<Object> eventOf(String names) {
        return valuesOf(json(names));
    }

    private List<Object> valuesOf(String json) {
        var decoder = decoder();
        assertThat(decoder.add(record(json), new NameRule(settings()))).isTrue();
        byte[] entry = decoder.batch().toBytes();
        return new Row(decoder.batch().source(), Arrays.copyOfRange(entry, 1 + KafkaEntry.HEADER_BYTES, entry.length))
                .values();
    }

    private RecordDecoder decoder() {
        return new RecordDecoder(settings().format(), new FieldCensus(settings().format()));
    }

    private SourceSettings settings() {
        List<String> all = new ArrayList<>(List.of("topic=orders", "bootstrap.servers=127.0.0.1:1"));
        all.addAll(settings);
        var parameters = all.stream()
                .map(each -> each.split("=", 2))
                .map(words -> new JobSpec.Parameter("kafka.events." + words[0], words[1]))
                .toList();
        return SourceSettings.parseAll(parameters, catalog).getFirst();
    }

    private static String json(String names) {
        return Stream.of(names.split(" ")).map(name -> '"' + name + "\": 1").collect(Collectors.joining(",", "{", "}"));
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String json) {
        return new ConsumerRecord<>("orders", 0, 7, null, ByteBuffer.wrap(json.getBytes(UTF_8)));
    }

    private static Catalog declared(String fields, FormerName... former) {
        return DeclaredNames.noted(released(fields), "events", SourceNames.NONE.with(List.of(former)));
    }

    /** As release 0.8.0 left it. The source began with up to three fields. */
    private static Catalog released(String fields) {
        List<Catalog.Field> all = Stream.of(fields.replace("-", "").split(" "))
                .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
                .toList();
        var whole = new Catalog(2, List.of(), List.of(new Catalog.Source("events", all, true)));
        return DroppedFields.noted(whole, "events", Set.of(fields.split(" ")))
                .declaring(draft -> draft.firstWidths.put("events", Math.min(3, all.size())));
    }
}
