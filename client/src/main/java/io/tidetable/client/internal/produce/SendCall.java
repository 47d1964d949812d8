package io.tidetable.client.internal.produce;

import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.OverlapException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Links;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.Predecessor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one batch. A stream's batches go to one node while it is well, so that they can follow one another closely. */
public class SendCall extends Call<Reply.Committed> {
    private static final int EXPECTED_INTERVALS = 3;

    private final StreamBatch batch;
    private final Supplier<List<Predecessor>> predecessors;
    private boolean passedOn;

    public SendCall(Dispatcher dispatcher, StreamBatch batch) {
        this(dispatcher, batch, List::of);
    }

    public SendCall(Dispatcher dispatcher, StreamBatch batch, Supplier<List<Predecessor>> predecessors) {
        super(dispatcher);
        this.predecessors = predecessors;
        this.batch = batch;
    }

    /** A port hears that the job has changed only once it has the catalog by which to check its events again. */
    public CompletableFuture<Reply.Committed> submit() {
        return dispatcher
                .submit(this)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RefusedException refused
                                && refused.detail() == RefusalDetail.JOB_CHANGED
                        ? dispatcher
                                .submit(MapCall.after(
                                        dispatcher, batch.options().packing().catalogVersion()))
                                .thenCompose(map -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public String route(long now) {
        String node = dispatcher
                .links()
                .choose(dispatcher.view().members(), batch.stream().hashCode() + failures(), now);
        passedOn = dispatcher.options().home() != null && !dispatcher.isHome(node);
        return node;
    }

    @Override
    public Request request(long id) {
        Request.Produce request =
                batch.request(id, dispatcher.view().topology().cluster()).asStandalone();
        BatchOptions options = request.options().following(predecessors.get());
        return request.with(passedOn ? options.asPassedOn() : options);
    }

    @Override
    public void onAnswer(Reply reply) {
        if (reply instanceof Reply.Uncompared overlap) {
            // A lost try that had committed would have left this batch's checksum. But one may yet take its free
            // offsets,
            // through a node that can compare the overlap.
            var refusal = new OverlapException(batch.stream(), overlap.from(), overlap.to(), overlap.stream(), false);
            if (isDoubtful() && batch.to() > overlap.stream().nextOffset())
                finish(new OutcomeUnknownException(String.valueOf(refusal.getMessage()), null));
            else finish(refusal);
        } else if (!(reply instanceof Reply.Conflict conflict)) succeed((Reply.Committed) reply);
        // Other events hold these offsets, so no try can take effect. A gap may yet close under an earlier try.
        else if (conflict.differs()) finish(new ConflictException(conflict));
        else fail(new ConflictException(conflict));
    }

    @Override
    public boolean late(long waitedNanos) {
        return super.late(waitedNanos
                - (EXPECTED_INTERVALS + failures())
                        * dispatcher.view().topology().intervalNanos());
    }

    /** A pause outlasts a port's deadline, so the port's caller is told at once. */
    @Override
    public boolean waitsOut(RefusalDetail detail) {
        return detail != RefusalDetail.JOB_PAUSED || dispatcher.options().home() == null || batch.count() == 0;
    }

    @Override
    public boolean leaves(String node) {
        return true;
    }

    @Override
    public boolean followsMembers() {
        return true;
    }

    @Override
    public boolean writes() {
        return true;
    }

    @Override
    public Links.TrafficClass trafficClass() {
        return Links.TrafficClass.BULK;
    }

    @Override
    public @Nullable OutcomeUnknownException unknown(String cause) {
        return batch.from() == batch.to() ? null : new OutcomeUnknownException(cause, null);
    }
}
