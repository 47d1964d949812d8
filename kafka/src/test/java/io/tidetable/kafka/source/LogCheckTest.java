package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.TimestampType.CREATE_TIME;
import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.log.CompactedLog;
import io.tidetable.kafka.log.LastKeys;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.LogCheck.State;
import io.tidetable.kafka.log.LogCheck.Verdict;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.log.ReadTail;
import io.tidetable.kafka.log.RecordFingerprint;
import io.tidetable.kafka.record.OptionalFields;
import io.tidetable.kafka.upgrade.FieldHistory;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Offsets 30 to 59 have been read, in leader epoch 1. */
class LogCheckTest {
    private final List<ConsumerRecord<ByteBuffer, ByteBuffer>> read = LongStream.range(30, 60)
            .mapToObj(offset -> record(1, offset, "read"))
            .toList();

    private final PartitionState state = PartitionState.begin("id", new Position(1, 30), false, ReleasedMarks.NONE)
            .after(read.subList(0, 27), new Position(1, 57))
            .after(read.subList(27, 30), new Position(1, 60));

    /** What Kafka has now before offset 60. */
    private List<ConsumerRecord<ByteBuffer, ByteBuffer>> log = read;

    private final CompactedLog leftOver = (from, end) -> log.stream()
            .filter(record -> record.offset() >= from && record.offset() < end)
            .findFirst();

    private boolean compacted;

    private LogCheck check = new LogCheck(this::compare, false);

    private LogCheck.Evidence compare(ReadTail tail) {
        if (log.stream().anyMatch(tail::excludes)) return LogCheck.Evidence.AGAINST;
        if (log.stream().anyMatch(tail::includes)) return LogCheck.Evidence.FOR;
        return compacted && leftOver.hasOnlyRead(tail, 0) ? LogCheck.Evidence.COMPACTED : LogCheck.Evidence.NONE;
    }

    @BeforeEach
    void read() {
        check.onRead(state.tail(), read.getLast());
        assertThat(check.begin(0)).isEmpty();
    }

    @Test
    void theLogOfAnEarlierLeaderThatComesBackIsNotReadOn() {
        assertThat(fetch(record(0, 60, "first"))).isEqualTo(Verdict.GO_BACK);
        assertThat(check.begin(0)).hasValue(59);
        assertThat(fetch(record(0, 59, "first"))).isEqualTo(Verdict.GO_BACK);
        assertThat(check.state()).isEqualTo(State.DIFFERENT);
    }

    @Test
    void aCleanElectionCostsOneCheck() {
        assertThat(fetch(record(2, 60, "next"))).isEqualTo(Verdict.GO_BACK);
        assertThat(check.begin(0)).hasValue(59);
        assertThat(fetch(read.getLast())).isEqualTo(Verdict.GO_BACK);
        assertThat(check.begin(0)).isEmpty();
        assertThat(fetch(record(2, 60, "next"))).isEqualTo(Verdict.APPLY);
    }

    @Test
    void aFetchThatBringsNothingProvesNothing() {
        log = List.of(record(1, 58, "would be taken for another log's"));
        assertThat(check.begin(1)).hasValue(59);
        assertThat(check.judge(List.of(), 59)).isEqualTo(Verdict.FETCH_ON);
        assertThat(check.state()).isEqualTo(State.FETCHING);
        fetch(read.getLast());
        assertThat(check.state()).isEqualTo(State.SAME);
    }

    /** The topic's present policy says nothing of what it was, and does not matter here. */
    @Test
    void aSilenceIsCheckedOnceAndRecordsThatWereCompactedAwayProveNothing() {
        assertThat(afterGapAtTheLastRecord(read.get(3), read.get(25))).isEqualTo(State.SAME);
        assertThat(check.begin(1)).isEmpty();
        assertThat(fetch(record(1, 60, "next"))).isEqualTo(Verdict.APPLY);
    }

    @Test
    void aRestoredLogThatHasAMarkerWhereTheLastRecordWasIsNotReadOnThoughItsTimestampsAreOld() {
        assertThat(afterGapAtTheLastRecord(record(1, 58, "of another log"))).isEqualTo(State.DIFFERENT);
    }

    @Test
    void norIsThatOfACompactedTopicWithAnotherRecordAmongTheLastFew() {
        assertThat(afterGapAtTheLastRecord(record(1, 52, "of another log"))).isEqualTo(State.DIFFERENT);
    }

    @Test
    void aLogThatHasNoneOfTheLastRecordsIsNotReadOn() {
        assertThat(afterGapAtTheLastRecord(read.get(3))).isEqualTo(State.UNVERIFIED);
        assertThat(fetch(record(1, 60, "next"))).isEqualTo(Verdict.GO_BACK);
    }

    @Test
    void unlessTheOperatorAllowsThatAndItIsThenUnproven() {
        check = new LogCheck(this::compare, true);
        read();
        afterGapAtTheLastRecord(read.get(25));
        assertThat(check.isUnproven()).isFalse();
        check.startFrom(state.tail());
        assertThat(afterGapAtTheLastRecord(read.get(3))).isEqualTo(State.SAME);
        assertThat(check.isUnproven()).isTrue();
    }

    @Test
    void orTheTopicIsCompactedAndItsLastRecordThatIsLeftWasRead() {
        compacted = true;
        assertThat(afterGapAtTheLastRecord(read.get(0), read.get(3))).isEqualTo(State.SAME);
        assertThat(check.isUnproven()).isTrue();
    }

    @Test
    void orHasNoneLeft() {
        compacted = true;
        assertThat(afterGapAtTheLastRecord()).isEqualTo(State.SAME);
    }

    @Test
    void aRestoredCompactedLogWithOldTimestampsIsNotReadOn() {
        compacted = true;
        assertThat(afterGapAtTheLastRecord(read.get(3), record(1, 40, "of another log")))
                .isEqualTo(State.UNVERIFIED);
    }

    @Test
    void theLastRecordThatIsLeftDecidesWhereverItLies() {
        for (int last = 1; last < read.size(); last++) {
            log = List.of(record(1, 2, "never read"), read.get(last));
            assertThat(leftOver.hasOnlyRead(state.tail(), 0)).isTrue();
            log = List.of(read.get(last - 1), record(1, 30 + last, "of another log"));
            assertThat(leftOver.hasOnlyRead(state.tail(), 0)).isFalse();
        }
    }

    @Test
    void aHotKeyDoesNotPushOutAColdOne() {
        ReadTail tail = state.tail();
        for (long offset = 60; offset < 1000; offset++)
            tail = tail.with(List.of(record(1, offset, 1700, CREATE_TIME, "hot", "read")));
        assertThat(tail.vouchesFor(read.getFirst())).isTrue();
    }

    @Test
    void expectedToFailACompactedLogIsReadOnThoughManyKeysHaveComeAgain() {
        log = List.of(read.getFirst());
        boolean readsOn = leftOver.hasOnlyRead(state.tail().with(manyKeys(CREATE_TIME)), 0);
        assertThatThrownBy(() -> assertThat(readsOn).isTrue()).isInstanceOf(AssertionError.class);
    }

    @Test
    void theBrokersClockVouchesForAnyRecordFromBeforeTheLast() {
        ReadTail tail = state.tail().with(manyKeys(LOG_APPEND_TIME));
        assertThat(tail.vouchesFor(record(1, 5, 1700, LOG_APPEND_TIME, "old", "read")))
                .isTrue();
        assertThat(tail.vouchesFor(record(1, 5, 1701, LOG_APPEND_TIME, "old", "of another log")))
                .isFalse();
        assertThat(tail.vouchesFor(record(1, 5, "of another log"))).isFalse();
    }

    @Test
    void keysGiveWayToALongHistoryOfFields() {
        ReadTail tail = state.tail().with(manyKeys(CREATE_TIME));
        var fields = new FieldHistory(1, Collections.nCopies(150, 7), 0, List.of());
        StreamState stored = new PartitionState(
                        "id",
                        state.next(),
                        false,
                        tail,
                        state.history(),
                        state.backfill(),
                        fields,
                        OptionalFields.State.NONE)
                .toStreamState();

        assertThat(stored.bytes()).hasSizeLessThanOrEqualTo(StreamState.MAX_BYTES);
        assertThat(PartitionState.of(stored).fields()).isEqualTo(fields);
        assertThat(PartitionState.of(stored).tail().keys().entries())
                .startsWith(tail.keys().entries().getFirst());
    }

    private static List<ConsumerRecord<ByteBuffer, ByteBuffer>> manyKeys(TimestampType type) {
        return LongStream.range(60, 60 + LastKeys.KEYS)
                .mapToObj(offset -> record(1, offset, 1700, type, "key" + offset, "read"))
                .toList();
    }

    @Test
    void norOneWithANewerRecordFurtherBack() {
        assertThat(afterGapAtTheLastRecord(record(1, 30, 1701, "of another log")))
                .isEqualTo(State.DIFFERENT);
    }

    @Test
    void recordsFromBeforeTheReadingBeganProveNothing() {
        assertThat(afterGapAtTheLastRecord(record(1, 29, 1701, "never read"))).isEqualTo(State.UNVERIFIED);
    }

    @Test
    void theNextReaderGetsTheStateAndBelievesOnlyItsLastRecordUnderAnotherIsolation() {
        var stream = new Reply.StreamOffset(0, "s", state.next().streamOffset(), state.toStreamState());

        assertThat(PartitionState.resume(stream, false)).isEqualTo(state);
        ReadTail other = PartitionState.resume(stream, true).tail();
        assertThat(other.excludes(record(1, 58, 1701, "aborted"))).isFalse();
        assertThat(other.excludes(record(1, 59, "of another log"))).isTrue();
    }

    @Test
    void aReleasedMarkHoldsOnlyInItsLeaderEpochAndUntilTheNextRecord() {
        int checksum = ReleasedMarks.narrow(RecordFingerprint.of(read.get(20)).checksum());
        var marks = new ReleasedMarks(((50 + 1) * 16 + 1) * 56_250L + checksum, 0, 31, 1);
        PartitionState released = PartitionState.begin("id", new Position(1, 55), false, marks);

        assertThat(read).noneMatch(released.tail()::excludes);
        assertThat(released.tail().excludes(record(1, 50, "of another log"))).isTrue();
        assertThat(read)
                .noneMatch(released.after(read.subList(25, 27), new Position(1, 57))
                        .tail()::excludes);
        assertThat(PartitionState.begin("id", new Position(2, 55), false, marks).tail())
                .isEqualTo(ReadTail.NONE);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private State afterGapAtTheLastRecord(ConsumerRecord<ByteBuffer, ByteBuffer>... left) {
        log = List.of(left);
        assertThat(check.begin(1)).hasValue(59);
        assertThat(fetch(record(1, 60, "next"))).isEqualTo(Verdict.GO_BACK);
        return check.state();
    }

    private Verdict fetch(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return check.judge(List.of(record), record.offset() + 1);
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(int leaderEpoch, long offset, String value) {
        return record(leaderEpoch, offset, 1700, value);
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(
            int leaderEpoch, long offset, long millis, String value) {
        return record(leaderEpoch, offset, millis, CREATE_TIME, "key" + offset, value);
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(
            int leaderEpoch, long offset, long millis, TimestampType type, String key, String value) {
        return new ConsumerRecord<>(
                "clicks",
                0,
                offset,
                millis,
                type,
                0,
                0,
                ByteBuffer.wrap(key.getBytes(UTF_8)),
                ByteBuffer.wrap(value.getBytes(UTF_8)),
                new RecordHeaders(),
                Optional.of(leaderEpoch));
    }
}
