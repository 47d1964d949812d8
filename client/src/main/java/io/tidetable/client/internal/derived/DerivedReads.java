package io.tidetable.client.internal.derived;

import io.tidetable.client.ReadSet;
import io.tidetable.client.RowSet;
import io.tidetable.client.internal.net.Deadline;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/** The blocking calls of one read of a history or an index, in one job and for one session. */
public record DerivedReads(Dispatcher dispatcher, Deadline deadline, Reader reader, KnownFacts known) {
    @FunctionalInterface
    public interface Reader {
        /** Reads at an epoch that the session allows, and that is no older than this one. */
        CompletableFuture<RowSet> read(ReadSet reads, long leastEpoch, ObjIntConsumer<RowSet> arrived);
    }

    Topology topology() {
        return dispatcher.view().topology();
    }

    RowSet read(ReadSet reads, long leastEpoch) {
        return read(reads, leastEpoch, (rows, place) -> {});
    }

    RowSet read(ReadSet reads, long leastEpoch, ObjIntConsumer<RowSet> arrived) {
        return dispatcher.await(() -> reader.read(reads, leastEpoch, arrived));
    }

    void fetchMap(long epoch) {
        dispatcher.await(() -> dispatcher.submit(MapCall.current(dispatcher, epoch), deadline.left(), false));
    }

    Reply.EpochTime timeOf(long epoch) {
        return known.timeOf(
                epoch,
                () -> dispatcher.await(() -> dispatcher.submit(
                        new NodeCall<>(dispatcher, Reply.EpochTime.class, id -> new Request.GetEpochTime(id, epoch)),
                        deadline.left(),
                        false)));
    }
}
