package io.tidetable.gateway.resp;

import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How to run a command. Its footprint is known when it arrives, but its work starts only in its turn, since an earlier
 * command may change the account, the session or the protocol.
 */
record Plan(Footprint footprint, Operation operation, Supplier<CompletableFuture<Answer>> work, boolean isLocal) {
    Plan(Footprint footprint, Operation operation, Supplier<CompletableFuture<Answer>> work) {
        this(footprint, operation, work, false);
    }

    /** A command that the gateway answers by itself. */
    static Plan local(Footprint footprint, Supplier<RespWriter> reply) {
        return new Plan(footprint, Operation.OTHER, () -> CompletableFuture.completedFuture(reply.get()), true);
    }

    static Plan refusal(RuntimeException reason) {
        return new Plan(Footprint.NOTHING, Operation.OTHER, () -> CompletableFuture.failedFuture(reason), true);
    }
}
