package io.tidetable.kafka.sink;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.frame.Rejected;
import java.util.Optional;

/**
 * One writer's turn at making dead letters. A writer sends each letter at the offset where it left the stream of letters, and a new
 * writer first moves that stream on. So no letter of an earlier writer commits once the new one has begun. The calls block.
 */
final class SinkLetters implements SinkPump.Refusals {
    /** The state of the stream: the record that the last letter holds. */
    record LastRefused(
            long cluster,
            int shard,
            long nextOffset,
            @Since(Format.V7) String topicId) {
        private static final StoredCodec<LastRefused> CODEC = StoredCodec.of(LastRefused.class);
        private static final StreamState NONE = new LastRefused(0, 0, 0, "").toStreamState();

        private StreamState toStreamState() {
            return new StreamState(CODEC.encode(this));
        }
    }

    private final Tidetable cluster;
    private Reply.StreamOffset at;
    private long epoch;

    /** Fences all earlier writers' letters. */
    SinkLetters(Tidetable cluster, String output) {
        this.cluster = cluster;
        var none = new EventBatch(cluster.source(Catalog.LETTER_SOURCE));
        do at = Futures.await(cluster.stream(Catalog.LETTER_SOURCE, SinkState.refusalStream(output)));
        while (!append(none, at.state().isEmpty() ? LastRefused.NONE : at.state()));
    }

    /** The place of the record in the newest letter that this cluster has made of the output, for any topic. */
    Optional<RecordPlace> newest() {
        LastRefused last = LastRefused.CODEC.decode(at.state().bytes());
        return last.cluster == 0
                ? Optional.empty()
                : Optional.of(new RecordPlace(last.cluster, last.shard, last.nextOffset));
    }

    @Override
    public void keep(OutputPage alone, String topicId, String cause) {
        RecordPlace place = RecordPlace.of(alone).getFirst();
        byte[] letter = new Rejected(cause, alone.records().getFirst().fields().packed()).toEntry();
        var batch = new EventBatch(cluster.source(Catalog.LETTER_SOURCE), BatchKind.KAFKA_RECORDS);
        batch.addPacked(letter, 0, letter.length);
        var refused = new LastRefused(place.cluster(), place.shard(), place.nextOffset(), topicId);
        if (!append(batch, refused.toStreamState()))
            throw new IllegalStateException("another writer has taken over the sink's dead letters");
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public void delete(String letter) {
        cluster.session().update(Update.of(Catalog.DEAD_LETTERS, letter).delete());
    }

    private boolean append(EventBatch batch, StreamState state) {
        Optional<Reply.Committed> committed = Futures.await(StreamStates.commit(cluster, at, state, batch));
        if (committed.isEmpty()) return false;
        epoch = committed.get().epoch();
        at = new Reply.StreamOffset(at.source(), at.stream(), at.nextOffset() + 1, state);
        return true;
    }
}
