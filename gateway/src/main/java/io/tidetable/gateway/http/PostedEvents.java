package io.tidetable.gateway.http;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.EventJson;
import io.tidetable.client.json.Lines;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Packs the lines of a post.
 *
 * <p>A deploy may raise a field's lower bound, rename it, or add a key. Events at offsets that are taken need not meet such rules:
 * they are only compared, and a refusal would tell the sender of a true resend that its events were never applied.
 *
 * @param packer runs the packing, on whichever thread suits its size
 */
record PostedEvents(
        Route.SendEvents place, byte[] lines, Function<Supplier<EventBatch>, CompletableFuture<EventBatch>> packer) {
    CompletableFuture<EventBatch> pack(Tidetable client) {
        int version = client.map().catalog().version();
        Schema source = client.source(place.source());
        return packed(() -> all(source))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RefusedException
                        ? asResend(client, source, failure)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(batch -> batch.checkedBy(version));
    }

    private CompletableFuture<EventBatch> asResend(Tidetable client, Schema source, Throwable refusal) {
        return packed(() -> all(source.withoutRules(0, 0)))
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(refusal))
                .thenCompose(batch -> client.position(source.name(), place.stream())
                        .thenCompose(next -> packed(() -> {
                            checkAfter(next - place.offset(), source);
                            return batch;
                        })));
    }

    private CompletableFuture<EventBatch> packed(Supplier<EventBatch> work) {
        return CompletableFuture.completedFuture(work).thenCompose(packer);
    }

    private EventBatch all(Schema source) {
        EventBatch batch =
                new EventBatch(source).acceptLate(place.acceptsLate()).acceptLeap(place.acceptsLeap());
        EventJson.strict().addLines(lines, 0, lines.length, 1, batch);
        if (batch.sizeBytes() > Limits.BATCH_BYTES)
            throw Failure.Kind.TOO_LARGE.because("these events are over " + Limits.BATCH_BYTES + " bytes when stored");
        return batch;
    }

    /** @throws RefusedException for the first event that breaks a rule, after that many that need not meet them */
    private void checkAfter(long resent, Schema source) {
        EventBatch scratch = new EventBatch(source);
        EventJson json = EventJson.strict();
        long[] seen = {0};
        Lines.forEach(
                lines,
                0,
                lines.length,
                (from, to) -> {
                    scratch.clear();
                    if (seen[0]++ >= resent) json.add(lines, from, to, scratch);
                },
                (line, cause) -> {
                    throw Lines.atLine(line + 1L, cause);
                });
    }
}
