package io.tidetable.kafka.source;

import io.tidetable.kafka.log.EpochHistory;
import io.tidetable.kafka.log.LastKeys;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.log.ReadTail;
import io.tidetable.kafka.log.RecordFingerprint;
import io.tidetable.kafka.record.OptionalFields;
import io.tidetable.kafka.upgrade.FieldHistory;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Where the reading of a partition stands, and all that its next reader needs to recognise the log. It is the state of the
 * partition's stream, so it commits with the records that it tells of.
 *
 * @param withAborted whether the records of aborted transactions were read too
 * @param backfill the offsets that are read as bulk input
 */
record PartitionState(
        String topicId,
        Position next,
        boolean withAborted,
        ReadTail tail,
        EpochHistory history,
        Backfill.History backfill,
        @Since(Format.V7) FieldHistory fields,
        @Since(Format.V9) OptionalFields.State optional) {
    private static final StoredCodec<PartitionState> CODEC = StoredCodec.of(PartitionState.class);

    static PartitionState of(StreamState state) {
        return CODEC.decode(state.bytes());
    }

    /** For a stream that has a state, and a reader that goes on from it with that isolation. */
    static PartitionState resume(Reply.StreamOffset stream, boolean withAborted) {
        PartitionState stored = of(stream.state());
        Position at = Position.of(stream.nextOffset());
        boolean continues = stored.next.equals(at) && stored.withAborted == withAborted;
        return new PartitionState(
                stored.topicId,
                at,
                withAborted,
                continues ? stored.tail : stored.tail.onlyLast(),
                stored.history,
                stored.backfill,
                stored.fields,
                stored.optional);
    }

    /** For a stream that has no state, because nothing has been read yet, or nothing since release 0.6.0. */
    static PartitionState begin(String topicId, Position at, boolean withAborted, ReleasedMarks marks) {
        ReadTail tail = marks.lastRecord(at.leaderEpoch(), at.offset())
                .map(last -> new ReadTail(
                        List.of(new RecordFingerprint(last.offset(), last.checksum(), true)),
                        marks.datedFrom(),
                        marks.newestMillis(),
                        false,
                        LastKeys.NONE,
                        0))
                .orElse(ReadTail.NONE);
        return new PartitionState(
                topicId,
                at,
                withAborted,
                tail,
                new EpochHistory(at.leaderEpoch(), Position.of(marks.epochEnd())),
                Backfill.History.NONE,
                FieldHistory.NONE,
                OptionalFields.State.NONE);
    }

    /** @param records all between this state's position and that one */
    PartitionState after(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, Position reached) {
        EpochHistory epochs = history;
        for (var record : records) epochs = epochs.with(record.leaderEpoch().orElse(-1), record.offset());
        return new PartitionState(
                topicId, reached, withAborted, tail.with(records), epochs, backfill, fields, optional);
    }

    /** Past offsets that have expired. */
    PartitionState skippingTo(long offset) {
        return new PartitionState(
                topicId,
                next.advance(offset, Optional.empty()),
                withAborted,
                ReadTail.NONE,
                history,
                backfill,
                fields,
                optional);
    }

    /** Back where the leader says that its log parts from what was read, unless {@link EpochHistory#partingAt that is in doubt}. */
    Optional<PartitionState> partingAt(Position end) {
        return history.partingAt(end)
                .map(epochs -> new PartitionState(
                        topicId,
                        next.divergeAt(end.offset()),
                        withAborted,
                        ReadTail.NONE,
                        epochs,
                        Backfill.History.NONE,
                        fields,
                        optional));
    }

    PartitionState with(Backfill.History offsets) {
        return new PartitionState(topicId, next, withAborted, tail, history, offsets, fields, optional);
    }

    PartitionState with(OptionalFields.State arrivals) {
        return new PartitionState(topicId, next, withAborted, tail, history, backfill, fields, arrivals);
    }

    /** A long history of fields leaves room for fewer keys. */
    StreamState toStreamState() {
        byte[] bytes = CODEC.encode(Format.CURRENT, this);
        if (bytes.length <= StreamState.MAX_BYTES) return new StreamState(bytes);
        if (tail.keys().entries().isEmpty())
            return optional.equals(OptionalFields.State.NONE)
                    ? new StreamState(bytes)
                    : with(OptionalFields.State.NONE).toStreamState();
        return new PartitionState(topicId, next, withAborted, tail.withFewerKeys(), history, backfill, fields, optional)
                .toStreamState();
    }
}
