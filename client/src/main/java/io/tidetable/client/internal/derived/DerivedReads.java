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
public record DerivedReads(
        Dispatcher dispatcher, Deadline deadline, Reader reader, ExactReader exactReader, KnownFacts known) {
    @FunctionalInterface
    public interface Reader {
        /** Reads at an epoch that the session allows, and that is no older than this one. */
        CompletableFuture<RowSet> read(ReadSet reads, long leastEpoch);
    }

    @FunctionalInterface
    public interface ExactReader {
        /** Reads at just that epoch, which an earlier step has read. */
        CompletableFuture<RowSet> read(ReadSet reads, long epoch, ObjIntConsumer<RowSet> arrived);
    }

    Topology topology() {
        return dispatcher.view().topology();
    }

    RowSet read(ReadSet reads, long leastEpoch) {
        return dispatcher.await(() -> reader.read(reads, leastEpoch));
    }

    /** @throws io.tidetable.client.RefusedException EPOCH_GONE if a node no longer has that epoch */
    RowSet readAt(ReadSet reads, long epoch, ObjIntConsumer<RowSet> arrived) {
        return dispatcher.await(() -> exactReader.read(reads, epoch, arrived));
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
