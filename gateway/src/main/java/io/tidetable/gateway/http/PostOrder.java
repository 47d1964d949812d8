package io.tidetable.gateway.http;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.catalog.Overtaking;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets one connection's pipelined posts share an epoch, in their order, and with the answers that they would get one at a time.
 * A post is sent right behind the earlier ones, and names them as its {@link Predecessor}s. It waits for their answers
 * instead if it does not continue its own stream's last post, if they went to another job, or if its events might overtake theirs.
 */
final class PostOrder {
    private record StreamName(int source, String name) {}

    /**
     * The offsets {@code from} up to {@code to} of a stream.
     *
     * @param answered completes with whether the post has committed
     */
    private record Post(JobId job, StreamName stream, long from, long to, CompletableFuture<Boolean> answered) {
        boolean isOpen() {
            return !answered.isDone();
        }
    }

    /**
     * @param sent completes once it and all before it are on their way or refused, with those that had no answer then
     * @param ended completes once it and all before it have their answers
     */
    private record Progress(CompletableFuture<List<Post>> sent, CompletableFuture<Void> ended) {
        static final Progress NONE =
                new Progress(CompletableFuture.completedFuture(List.of()), CompletableFuture.completedFuture(null));
    }

    private Progress last = Progress.NONE;

    /** Call in the order of the requests, on the connection's thread. */
    Turn next() {
        return new Turn();
    }

    /** One post's place on its connection. Any thread. */
    final class Turn {
        private final Progress own = new Progress(new CompletableFuture<>(), new CompletableFuture<>());
        private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
        private final Progress before;

        private Turn() {
            before = last;
            last = own;
        }

        /** Sends the batch, when the posts before allow it. */
        CompletableFuture<Reply.Committed> send(Tidetable client, String stream, long from, EventBatch batch) {
            var post = new Post(
                    client.jobId(),
                    new StreamName(batch.source().number(), stream),
                    from,
                    from + batch.count(),
                    answered);
            return before.sent.thenCompose(sent -> {
                List<Post> earlier = sent.stream().filter(Post::isOpen).toList();
                Supplier<CompletableFuture<Reply.Committed>> now = () -> {
                    var answer = sendBehind(earlier, post, client, batch);
                    own.sent.complete(
                            Stream.concat(earlier.stream(), Stream.of(post)).toList());
                    return answer;
                };
                return canFollow(post, earlier, client) ? now.get() : before.ended.thenCompose(_ -> now.get());
            });
        }

        /** Call when the post has its answer, whether it was sent or not. */
        void end() {
            answered.complete(false);
            var _ = before.sent.thenAccept(own.sent::complete);
            var _ = before.ended.thenRun(() -> own.ended.complete(null));
        }
    }

    /**
     * A post may meet a gap because an earlier one of its stream has to be tried again, so it is sent again once that stream has moved.
     * If none of those commits, the gap is real. The post then has its answer at once, since later posts wait for it while it has none.
     */
    private static CompletableFuture<Reply.Committed> sendBehind(
            List<Post> earlier, Post post, Tidetable client, EventBatch batch) {
        List<Post> ofStream = earlier.stream()
                .filter(other -> other.isOpen() && other.stream.equals(post.stream))
                .toList();
        return client.send(post.stream.name, post.from, batch.following(() -> predecessors(earlier, client)))
                .thenApply(committed -> {
                    post.answered.complete(true);
                    return committed;
                })
                .exceptionallyCompose(failure -> anyCommits(leftGap(failure) ? ofStream : List.of())
                        .thenCompose(moved -> moved
                                ? sendBehind(earlier, post, client, batch)
                                : CompletableFuture.failedFuture(failure)));
    }

    private static CompletableFuture<Boolean> anyCommits(List<Post> posts) {
        CompletableFuture<Boolean> any = CompletableFuture.completedFuture(false);
        for (Post post : posts)
            any = any.thenCompose(found -> found ? CompletableFuture.completedFuture(true) : post.answered);
        return any;
    }

    private static boolean canFollow(Post post, List<Post> earlier, Tidetable client) {
        Catalog catalog = client.map().catalog();
        boolean mayName = knowsPredecessors(catalog);
        long reached = post.from;
        for (Post other : earlier) {
            if (!other.job.equals(post.job)) return false;
            if (mayName && Overtaking.isPossible(catalog, other.stream.source, post.stream.source)) return false;
            if (other.stream.equals(post.stream)) reached = other.to;
            else if (!mayName) return false;
        }
        return reached == post.from;
    }

    /** The flag shows that the upgrade is finalized. The nodes of 0.9.0 know neither predecessors nor overtaking. */
    private static boolean knowsPredecessors(Catalog catalog) {
        return RevisedRules.holdIn(catalog);
    }

    /** A post that has its answer is not waited for, since it may have been refused. */
    private static List<Predecessor> predecessors(List<Post> earlier, Tidetable client) {
        if (!knowsPredecessors(client.map().catalog())) return List.of();
        Map<StreamName, Long> ends = new LinkedHashMap<>();
        for (Post other : earlier)
            if (other.isOpen() && other.from < other.to) ends.merge(other.stream, other.to, Math::max);
        return ends.entrySet().stream()
                .map(end -> new Predecessor(end.getKey().source(), end.getKey().name(), end.getValue()))
                .toList();
    }

    private static boolean leftGap(Throwable failure) {
        return Futures.cause(failure) instanceof ConflictException conflict && !conflict.differs();
    }
}
