package io.tidetable.kafka.sink;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.kafka.upgrade.ReleasedSinkStarts;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.frame.Rejected;
import java.util.function.UnaryOperator;

/** What a sink stores in the cluster: its {@link SinkState}, and its dead letters. The calls block. Any thread. */
record SinkStreams(Tidetable cluster, String output) implements SinkPump.Refusals {
    /** The state of the stream of dead letters: the record that the last letter holds. */
    record LastRefused(
            long cluster,
            int shard,
            long nextOffset,
            @Since(Format.V7) String topicId) {
        private static final StoredCodec<LastRefused> CODEC = StoredCodec.of(LastRefused.class);
    }

    SinkState state() {
        return SinkState.of(position(SinkState.stream(output)).state());
    }

    /** @param change may be applied several times */
    void change(UnaryOperator<SinkState> change) {
        set(SinkState.stream(output), state -> change.apply(SinkState.of(state)).toStreamState(), emptyBatch());
    }

    long startsUsed() {
        long used = state().startsUsed();
        return used > 0 ? used : ReleasedSinkStarts.used(cluster, output);
    }

    @Override
    public void keep(OutputPage alone, String topicId, String cause) {
        OutputRecord record = alone.records().getFirst();
        var refused = new LastRefused(
                alone.next().cluster(), record.shard(), alone.next().offset(record.shard()), topicId);
        byte[] letter = new Rejected(cause, record.fields().packed()).toEntry();
        var batch = new EventBatch(cluster.source(Catalog.LETTER_SOURCE), BatchKind.KAFKA_RECORDS);
        batch.addPacked(letter, 0, letter.length);
        set(SinkState.refusalStream(output), _ -> new StreamState(LastRefused.CODEC.encode(refused)), batch);
    }

    @Override
    public void delete(String letter) {
        cluster.session().update(Update.of(Catalog.DEAD_LETTERS, letter).delete());
    }

    /** Commits the batch together with the changed state, unless the stream has that state already. */
    private void set(String stream, UnaryOperator<StreamState> change, EventBatch batch) {
        for (boolean done = false; !done; ) {
            Reply.StreamOffset at = position(stream);
            StreamState wanted = change.apply(at.state());
            done = wanted.equals(at.state()) || Futures.await(StreamStates.replace(cluster, at, wanted, batch));
        }
    }

    private Reply.StreamOffset position(String stream) {
        return Futures.await(cluster.stream(Catalog.LETTER_SOURCE, stream));
    }

    private EventBatch emptyBatch() {
        return new EventBatch(cluster.source(Catalog.LETTER_SOURCE));
    }
}
