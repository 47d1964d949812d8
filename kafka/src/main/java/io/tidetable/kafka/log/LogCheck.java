package io.tidetable.kafka.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds out whether a partition's log is still the one that was read, by fetching the last record that was read again. It does so
 * whenever the log may have been replaced: at a start, after a silence of the broker, and under a new leader. One thread.
 */
public final class LogCheck {
    public enum State {
        /** Or all that was read has expired, so that the log begins where the reading stands. */
        SAME,
        DUE,
        /** The consumer is back at the last record that was read. */
        FETCHING,
        DIFFERENT,
        /** It has none of the last records that were read, and may have others that were not read. */
        UNVERIFIED
    }

    /** What a log that lacks the last record that was read says about being the same. */
    public enum Evidence {
        /** It has another of the tail's records. */
        FOR,
        /** It has a record that the tail {@link ReadTail#excludes excludes}. */
        AGAINST,
        /** It has neither, but the topic is compacted, and {@link CompactedLog#hasOnlyRead nothing that it has would be skipped}. */
        COMPACTED,
        NONE
    }

    private static final int UNSEEN = -2;

    private final Function<ReadTail, Evidence> compare;
    private final boolean readsUnverified;
    private State state = State.SAME;
    private ReadTail tail = ReadTail.NONE;

    /** That of the records which may follow without another check. */
    private int leaderEpoch = UNSEEN;

    private long silences;
    private volatile boolean unproven;

    /**
     * @param compare asks the brokers
     * @param readsUnverified whether a log without any evidence counts as the same
     */
    public LogCheck(Function<ReadTail, Evidence> compare, boolean readsUnverified) {
        this.readsUnverified = readsUnverified;
        this.compare = compare;
    }

    public State state() {
        return state;
    }

    public void startFrom(ReadTail stored) {
        tail = stored;
        state = stored.last().isEmpty() ? State.SAME : State.DUE;
    }

    /** @param read ends with that record */
    public void onRead(ReadTail read, ConsumerRecord<?, ?> last) {
        tail = read;
        leaderEpoch = epochOf(last);
    }

    /** The offset that the consumer must go back to, if a check begins now. */
    public OptionalLong begin(long silencesSoFar) {
        if (state == State.SAME && silencesSoFar != silences) startFrom(tail);
        silences = silencesSoFar;
        if (state != State.DUE) return OptionalLong.empty();
        state = State.FETCHING;
        return OptionalLong.of(tail.last().orElseThrow().offset());
    }

    /** What to do with a fetch. */
    public enum Verdict {
        APPLY,
        /** It brought nothing, as when other partitions filled the answer, or a new leader has yet to show all of its log. */
        FETCH_ON,
        /** The consumer must go back to where the reading stands. */
        GO_BACK
    }

    /** @param nextOffset where the consumer stands after those records */
    public Verdict judge(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long nextOffset) {
        if (isFetching(nextOffset)) return Verdict.FETCH_ON;
        if (state == State.FETCHING) {
            boolean found = !records.isEmpty() && isFetching(records.getFirst().offset());
            // If it is gone, compaction has been there, or else the log is another one with a marker or an aborted
            // record there.
            Evidence evidence =
                    !found ? compare.apply(tail) : tail.excludes(records.getFirst()) ? Evidence.AGAINST : Evidence.FOR;
            state = switch (evidence) {
                case FOR, COMPACTED -> State.SAME;
                case AGAINST -> State.DIFFERENT;
                case NONE -> readsUnverified ? State.SAME : State.UNVERIFIED;
            };
            if (state == State.SAME && evidence != Evidence.FOR) unproven = true;
            if (leaderEpoch == UNSEEN && !records.isEmpty()) leaderEpoch = epochOf(records.getFirst());
            return Verdict.GO_BACK;
        }
        if (state == State.SAME && !records.isEmpty() && epochOf(records.getFirst()) != leaderEpoch) {
            leaderEpoch = epochOf(records.getFirst());
            startFrom(tail);
        }
        return state == State.SAME ? Verdict.APPLY : Verdict.GO_BACK;
    }

    private static int epochOf(ConsumerRecord<?, ?> record) {
        return record.leaderEpoch().orElse(-1);
    }

    public boolean isFetching(long offset) {
        return state == State.FETCHING && tail.last().orElseThrow().offset() == offset;
    }

    /** The last record that was read has expired. */
    public void onExpired() {
        unproven = true;
        state = State.SAME;
    }

    /** The log ends before the last record that was read. */
    public void onTooShort() {
        state = State.DIFFERENT;
    }

    /** Whether the reading has gone on after a check that found none of the last records that were read. Any thread. */
    public boolean isUnproven() {
        return unproven;
    }
}
