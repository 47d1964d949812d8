package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.record.Spellings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** One deploy has added the field amount, and the next drops unit_price. */
class RenameSampleTest {
    private static final String OLD = "{'id': 1, 'unit_price': 5}";
    private static final String BOTH = "{'id': 1, 'unit_price': 5, 'amount': 7}";
    private static final String NEW = "{'id': 1, 'amount': 7}";

    private SourceSettings running = FieldSampleTest.source(List.of("id", "unit_price", "amount"));
    private SourceSettings next = FieldWatchTest.withoutUnitPrice("id");

    @Test
    void theDeployIsRefusedUntilMissingSaysThatTheFieldsAreUnrelated() {
        assertThat(deploy(BOTH, OLD))
                .get()
                .asString()
                .contains("'unit_price'", "'amount'")
                .endsWith("kafka.events.missing=amount,id");
        next = FieldWatchTest.withoutUnitPrice("unit_price,amount");
        assertThat(deploy(OLD, BOTH, OLD)).get().asString().endsWith("kafka.events.missing=amount");

        next = FieldWatchTest.withoutUnitPrice("amount");
        assertThat(deploy(BOTH, OLD)).isEmpty();
        assertThat(isApplied(OLD)).isTrue();
    }

    @Test
    void theAdviceForAnUnrelatedFieldLeavesARealRenameInForce() {
        String withCoupon = "{'id': 1, 'unit_price': 5, 'amount': 7, 'coupon': 1}";
        next = FieldWatchTest.withoutUnitPrice("unit_price,amount", "coupon");
        assertThat(deploy(withCoupon, BOTH)).get().asString().endsWith("kafka.events.missing=coupon");

        next = FieldWatchTest.withoutUnitPrice("coupon", "coupon");
        assertThat(deploy(withCoupon, BOTH)).isEmpty();
        assertThat(isApplied(BOTH)).isTrue();
        assertThat(isApplied(OLD)).isFalse();
    }

    @Test
    void noRenameIsHeldUpOnceProducersHaveMovedOrStopped() {
        assertThat(deploy()).isEmpty();
        assertThat(deploy(OLD, OLD)).isEmpty();
        assertThat(deploy(OLD, NEW, OLD, NEW)).isEmpty();
        assertThat(deploy(OLD, BOTH, BOTH)).isEmpty();
        assertThat(deploy(OLD, BOTH, OLD, BOTH, NEW)).isEmpty();
        assertThat(isApplied(OLD)).isFalse();
    }

    @Test
    void theOrderOfTwoPartitionsSaysNothing() {
        assertThat(FieldSample.judge(next, List.of(running), List.of(record(0, BOTH), record(1, OLD))))
                .isEmpty();
    }

    @Test
    void laterDeploysAreNotHeldUp() {
        running = next;
        assertThat(deploy(BOTH, OLD)).isEmpty();
    }

    /** The records are just those of a rename that one producer has missed. */
    @Test
    void expectedToFailNoSoundRecordBecomesALetterIfBothFieldsAreOptional() {
        assertThatThrownBy(() -> assertThat(deploy(BOTH, OLD, NEW).isPresent() || isApplied(OLD))
                        .isTrue())
                .isInstanceOf(AssertionError.class);
    }

    private Optional<String> deploy(String... newest) {
        return FieldSample.judge(
                next,
                List.of(running),
                Stream.of(newest).map(value -> record(0, value)).toList());
    }

    private boolean isApplied(String value) {
        return new RecordDecoder(next.format(), new FieldCensus(next.format()))
                .add(record(0, value), new Spellings(next));
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(int partition, String value) {
        return new ConsumerRecord<>(
                "orders",
                partition,
                0,
                null,
                ByteBuffer.wrap(value.replace('\'', '"').getBytes(UTF_8)));
    }
}
