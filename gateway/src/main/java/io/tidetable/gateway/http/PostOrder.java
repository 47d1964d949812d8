package io.tidetable.gateway.http;

import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one connection's pipelined posts to a stream share an epoch, with the answers that they would get one at a time.
 * A post that continues the one before it is sent right behind that. Any other waits for the earlier ones' answers. That includes a post to
 * another stream, since an epoch folds its streams in the order of their names.
 */
final class PostOrder {
    private static final long NOT_SENT = -1;

    private record Stream(Optional<String> job, String source, String name) {}

    /**
     * @param sent the offset after the post, once it is on its way
     * @param ended completes once it and all before it have their answers
     */
    private record Progress(@Nullable Stream stream, CompletableFuture<Long> sent, CompletableFuture<Void> ended) {
        static final Progress NONE = new Progress(
                null, CompletableFuture.completedFuture(NOT_SENT), CompletableFuture.completedFuture(null));
    }

    private Progress last = Progress.NONE;

    /** Call in the order of the requests, on the connection's thread. */
    Turn next(Optional<String> job, Route.SendEvents post) {
        return new Turn(new Stream(job, post.source(), post.stream()));
    }

    /** One post's place on its connection. Any thread. */
    final class Turn {
        private final Progress own;
        private final Progress before;

        private Turn(Stream stream) {
            own = new Progress(stream, new CompletableFuture<>(), new CompletableFuture<>());
            before = last;
            last = own;
        }

        /** Sends the offsets {@code from} up to {@code to}, when the posts before allow it. */
        <T> CompletableFuture<T> send(long from, long to, Supplier<CompletableFuture<T>> sending) {
            Supplier<CompletableFuture<T>> now = () -> {
                CompletableFuture<T> answer = sending.get();
                own.sent.complete(to);
                return answer;
            };
            Supplier<CompletableFuture<T>> afterwards = () -> before.ended.thenCompose(_ -> now.get());
            return before.sent.thenCompose(reached -> reached != from || !Objects.equals(before.stream, own.stream)
                    ? afterwards.get()
                    // It may overtake an earlier post that has to be tried again.
                    : now.get()
                            .exceptionallyCompose(failure ->
                                    leftGap(failure) ? afterwards.get() : CompletableFuture.failedFuture(failure)));
        }

        /** Call when the post has its answer, whether it was sent or not. */
        void end() {
            own.sent.complete(NOT_SENT);
            var _ = before.ended.thenRun(() -> own.ended.complete(null));
        }
    }

    private static boolean leftGap(Throwable failure) {
        return Futures.cause(failure) instanceof ConflictException conflict && !conflict.differs();
    }
}
