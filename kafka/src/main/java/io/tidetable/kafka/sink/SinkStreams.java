package io.tidetable.kafka.sink;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.kafka.upgrade.ReleasedSinkStarts;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import java.util.function.UnaryOperator;

/** Stores a sink's {@link SinkState} in the cluster. The calls block. Any thread. */
record SinkStreams(Tidetable cluster, String output) {
    SinkState state() {
        return SinkState.of(position().state());
    }

    /** @param change may be applied several times */
    void change(UnaryOperator<SinkState> change) {
        var none = new EventBatch(cluster.source(Catalog.LETTER_SOURCE));
        for (boolean done = false; !done; ) {
            Reply.StreamOffset at = position();
            StreamState wanted = change.apply(SinkState.of(at.state())).toStreamState();
            done = wanted.equals(at.state()) || Futures.await(StreamStates.replace(cluster, at, wanted, none));
        }
    }

    long startsUsed() {
        long used = state().startsUsed();
        return used > 0 ? used : ReleasedSinkStarts.used(cluster, output);
    }

    private Reply.StreamOffset position() {
        return Futures.await(cluster.stream(Catalog.LETTER_SOURCE, SinkState.stream(output)));
    }
}
