package io.tidetable.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a partition's log is still the one that was read, by fetching the {@link Mark}'s record again. It does so
 * whenever the log may have been replaced: at a start, after a silence of the broker, and under a new leader. One thread.
 */
final class LogCheck {
    enum State {
        /** Or there is no telling, since the record has expired or been compacted away. */
        SAME,
        DUE,
        /** The consumer is back at the mark. */
        FETCHING,
        DIFFERENT
    }

    private static final int UNSEEN = -2;

    private final BooleanSupplier keepsAll;
    private final BiPredicate<ReadDates, Mark> hasNewer;

    private State state = State.SAME;
    private @Nullable Mark mark;
    private ReadDates dates = ReadDates.UNKNOWN;

    /** Whether the dates are those of all records from their first offset to where the reading stands. */
    private boolean datesContinue;

    /** That of the records which may follow without another check. */
    private int leaderEpoch = UNSEEN;

    private long silences;

    /**
     * @param keepsAll asks the brokers whether the topic is certainly not compacted
     * @param hasNewer asks them whether the log has a record before the mark that the dates exclude
     */
    LogCheck(BooleanSupplier keepsAll, BiPredicate<ReadDates, Mark> hasNewer) {
        this.hasNewer = hasNewer;
        this.keepsAll = keepsAll;
    }

    State state() {
        return state;
    }

    @Nullable
    Mark mark() {
        return mark;
    }

    ReadDates dates() {
        return dates;
    }

    /** An earlier reader may have got further than its mark, and then left no dates of the records between. */
    void resume(@Nullable Mark stored, ReadDates storedDates, long nextOffset) {
        startFrom(stored);
        dates = storedDates;
        datesContinue = stored != null && stored.offset() + 1 == nextOffset && dates.fromOffset() <= nextOffset;
    }

    /** Call for each record that is sent. */
    void onRecord(ConsumerRecord<?, ?> record) {
        if (!datesContinue) dates = new ReadDates(record.offset(), dates.newestSecond());
        datesContinue = true;
        dates = dates.with(record);
    }

    void startFrom(@Nullable Mark stored) {
        mark = stored;
        state = stored == null ? State.SAME : State.DUE;
    }

    void onRead(ConsumerRecord<ByteBuffer, ByteBuffer> last) {
        mark = Mark.of(last);
        leaderEpoch = epochOf(last);
    }

    /** The offset that the consumer must go back to, if a check begins now. */
    OptionalLong begin(long silencesSoFar) {
        if (state == State.SAME && mark != null && silencesSoFar != silences) state = State.DUE;
        silences = silencesSoFar;
        if (state != State.DUE || mark == null) return OptionalLong.empty();
        state = State.FETCHING;
        return OptionalLong.of(mark.offset());
    }

    /** Whether what was fetched may be applied. If not, the consumer must go back to where the reading stands. */
    boolean admits(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        if (state == State.FETCHING) {
            if (!records.isEmpty() && isFetching(records.getFirst().offset())) compare(records.getFirst());
            // A transaction's marker or an aborted record is where the mark was, or else compaction has been there.
            else if (keepsAll.getAsBoolean() || hasNewerBeforeMark()) state = State.DIFFERENT;
            else startFrom(null);
            return false;
        }
        if (state == State.SAME && mark != null && !records.isEmpty() && epochOf(records.getFirst()) != leaderEpoch) {
            leaderEpoch = epochOf(records.getFirst());
            state = State.DUE;
        }
        return state == State.SAME;
    }

    private boolean hasNewerBeforeMark() {
        return mark != null && dates.fromOffset() < mark.offset() && hasNewer.test(dates, mark);
    }

    private void compare(ConsumerRecord<ByteBuffer, ByteBuffer> atMark) {
        state = Mark.of(atMark).equals(mark) ? State.SAME : State.DIFFERENT;
        if (leaderEpoch == UNSEEN) leaderEpoch = epochOf(atMark);
    }

    private static int epochOf(ConsumerRecord<?, ?> record) {
        return record.leaderEpoch().orElse(-1);
    }

    boolean isFetching(long offset) {
        return state == State.FETCHING && mark != null && mark.offset() == offset;
    }

    /** The log ends before the mark. */
    void onTooShort() {
        state = State.DIFFERENT;
    }
}
