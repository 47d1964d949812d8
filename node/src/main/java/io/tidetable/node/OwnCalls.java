package io.tidetable.node;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A process's requests to its own incarnation. */
final class OwnCalls {
    private OwnCalls() {}

    /** Empty if there is no answer within the limit */
    static Optional<Reply> ask(String id, BiConsumer<Request, Caller> node, Request request, Duration limit) {
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        node.accept(request, new Caller() {
            @Override
            public void reply(Reply reply) {
                answer.complete(reply);
            }

            @Override
            public String account() {
                return "node " + id;
            }
        });
        return answer.thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), limit.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
