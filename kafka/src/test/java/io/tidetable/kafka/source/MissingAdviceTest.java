package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.record.Spellings;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.DroppedFields;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** An operator does what a refusal says. The source began with id, agent and cents. A record is written as the names that it has. */
class MissingAdviceTest {
    private static final String ADDS_AMOUNT = "id agent cents amount";
    private static final String RENAMED = "id agent -cents amount";

    @Test
    void aNewOptionalFieldMakesNoLettersThoughADroppedOneIsStillInMissing() {
        var running = job("id -agent cents", "agent");
        String next = "id -agent cents coupon";
        for (String newest : List.of("id agent cents", "id cents trace")) {
            var advised = job(next, advice(sample(running, job(next, "agent"), newest), "on purpose"));
            assertThat(sample(running, advised, newest)).isEmpty();
            assertThat(isApplied(advised, "id agent cents")).isTrue();
        }
    }

    @Test
    void anOperatorWhoAddsThatFieldToMissingUnaskedIsRefused() {
        var running = job("id -agent cents", "agent");
        String next = "id -agent cents coupon";
        var advised = job(next, advice(sample(running, job(next, "agent,coupon"), "id agent cents"), "unrelated"));
        assertThat(sample(running, advised, "id agent cents")).isEmpty();
        assertThat(isApplied(advised, "id agent cents")).isTrue();
    }

    @Test
    void aNewOptionalFieldLeavesAnEarlierRenameInForce() {
        var running = job(RENAMED, "cents,amount");
        String next = RENAMED + " coupon";
        var advised = job(next, advice(sample(running, job(next, "cents,amount"), "id cents amount"), "on purpose"));
        assertThat(isApplied(advised, "id cents amount")).isTrue();
        assertThat(isApplied(advised, "id cents")).isFalse();
    }

    @Test
    void aNameThatWasInMissingBeforeADropDeniesNoRenameUnasked() {
        var running = job(ADDS_AMOUNT, "amount");
        Optional<String> refusal = withoutSample(running, job(RENAMED, "amount"));

        var renamed = job(RENAMED, advice(refusal, "renamed to 'amount'"));
        assertThat(sample(running, renamed, "id cents", "id amount")).isEmpty();
        assertThat(isApplied(renamed, "id cents")).isFalse();
        assertThat(isApplied(renamed, "id amount")).isTrue();

        var unrelated = job(RENAMED, advice(refusal, "unrelated"));
        assertThat(withoutSample(running, unrelated)).isEmpty();
        assertThat(isApplied(unrelated, "id cents")).isTrue();
    }

    @Test
    void theAnswerForOneOfTwoAddedFieldsLeavesTheOtherOptional() {
        var running = job(ADDS_AMOUNT + " coupon", "amount,coupon");
        String next = RENAMED + " coupon";
        var advised = job(next, advice(withoutSample(running, job(next, "amount,coupon")), "renamed to 'amount'"));
        assertThat(isApplied(advised, "id cents amount")).isTrue();
        assertThat(isApplied(advised, "id cents coupon")).isFalse();
    }

    @Test
    void aDenialThatComesWithTheDropOrAfterItIsNotAskedAbout() {
        var denying = job(RENAMED, "amount");
        for (var running : List.of(job(ADDS_AMOUNT, ""), job(ADDS_AMOUNT, "cents,amount"), job(RENAMED, ""), denying))
            assertThat(withoutSample(running, denying)).isEmpty();
    }

    @Test
    void theAdviceAboutOneDroppedFieldLeavesTheRenameOfAnotherInForce() {
        String next = "id -agent -cents amount";
        var refusal = sample(job(ADDS_AMOUNT, ""), job(next, ""), "id agent amount", "id agent");
        var advised = job(next, advice(refusal, "unrelated"));
        assertThat(isApplied(advised, "id agent")).isTrue();
        assertThat(isApplied(advised, "id cents")).isFalse();
    }

    @Test
    void soDoesTheAdviceOfStatusAboutARenamedFieldThatIsOptional() {
        var running = job(RENAMED, "agent");
        var watch = new FieldWatch(running);
        decoder(running).add(record("id reason"), watch);
        var problem = new FieldAlarm(running, List.of()).problem(0, watch.history(), List.of("reason"));
        var advised = job(RENAMED, advice(problem, "on purpose"));
        assertThat(isApplied(advised, "id reason")).isTrue();
        assertThat(isApplied(advised, "id cents")).isFalse();
    }

    @Test
    void expectedToFailTheAdviceAboutASecondRenameLeavesTheFirstInForce() {
        String next = "id agent -cents -amount total";
        var refusal = withoutSample(job(RENAMED + " total", "total"), job(next, "total"));
        var advised = job(next, advice(refusal, "renamed to 'total'"));
        assertThatThrownBy(() -> assertThat(isApplied(advised, "id cents")).isFalse())
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aPairMustNameTwoFields() {
        for (String entry : List.of("amount/", "/cents", "amount/cent", "amount/cents/id"))
            assertThatThrownBy(() -> job(RENAMED, entry)).hasMessageContaining("no field of the source");
    }

    /** The value of missing that follows those words. */
    private static String advice(Optional<String> message, String words) {
        var found = Pattern.compile(words + ".*?missing=([a-z,/]+)").matcher(message.orElse(""));
        assertThat(found.find()).as("'%s' in %s", words, message).isTrue();
        return found.group(1);
    }

    /** For a deploy that adds no field and puts no rename in force, so that it asks no broker. */
    private static Optional<String> withoutSample(SourceSettings running, SourceSettings next) {
        return FieldSample.objection(next, List.of(running), Duration.ZERO);
    }

    private static Optional<String> sample(SourceSettings running, SourceSettings next, String... newest) {
        return FieldSample.judge(
                next,
                List.of(running),
                Stream.of(newest).map(MissingAdviceTest::record).toList());
    }

    private static boolean isApplied(SourceSettings job, String names) {
        return decoder(job).add(record(names), new Spellings(job));
    }

    private static RecordDecoder decoder(SourceSettings job) {
        return new RecordDecoder(job.format(), new FieldCensus(job.format()));
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(String names) {
        String json = Stream.of(names.split(" "))
                .map(name -> '"' + name + "\": 1")
                .collect(Collectors.joining(",", "{", "}"));
        return new ConsumerRecord<>("orders", 0, 0, null, ByteBuffer.wrap(json.getBytes(UTF_8)));
    }

    /** @param fields all that the source has ever had, with a minus before those that are dropped */
    private static SourceSettings job(String fields, String missing) {
        var source = FieldSampleTest.source(List.of(fields.replace("-", "").split(" ")))
                .source();
        Catalog catalog = DroppedFields.noted(
                        new Catalog(2, List.of(), List.of(source)), "events", Set.of(fields.split(" ")))
                .declaring(draft -> draft.firstWidths.put("events", 3));
        List<JobSpec.Parameter> parameters = new ArrayList<>(List.of(
                new JobSpec.Parameter("kafka.events.topic", "orders"),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1")));
        if (!missing.isEmpty()) parameters.add(new JobSpec.Parameter("kafka.events.missing", missing));
        return SourceSettings.parseAll(parameters, catalog).getFirst();
    }
}
