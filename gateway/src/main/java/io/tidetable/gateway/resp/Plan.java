package io.tidetable.gateway.resp;

import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How to run a command. Its footprint is known when it arrives, but its work starts only in its turn, since an earlier
 * command may change the account, the session or the protocol.
 */
record Plan(
        Footprint footprint,
        Operation operation,
        Supplier<CompletableFuture<Answer>> work,
        boolean isLocal,
        Runnable memory)
        implements Call {
    Plan(Footprint footprint, Operation operation, Supplier<CompletableFuture<Answer>> work) {
        this(footprint, operation, work, false, () -> {});
    }

    /** A command that the gateway answers by itself. */
    static Plan local(Footprint footprint, Supplier<RespWriter> reply) {
        return new Plan(
                footprint, Operation.OTHER, () -> CompletableFuture.completedFuture(reply.get()), true, () -> {});
    }

    static Plan refusal(RuntimeException reason) {
        return new Plan(
                Footprint.NOTHING, Operation.OTHER, () -> CompletableFuture.failedFuture(reason), true, () -> {});
    }

    /** The same plan, which frees the command's share of the budget for large requests when it ends. */
    Plan holding(Upload upload) {
        return new Plan(footprint, operation, work, isLocal, upload::release);
    }

    @Override
    public CompletableFuture<Answer> start() {
        return work.get();
    }

    @Override
    public Answer failed(Failure failure) {
        return new RespWriter(false).error(failure);
    }

    @Override
    public void release() {
        memory.run();
    }
}
