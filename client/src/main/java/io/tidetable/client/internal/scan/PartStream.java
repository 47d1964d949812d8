package io.tidetable.client.internal.scan;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of some partitions of one owner, part by part. One request fetches as many parts as a reply holds. */
public final class PartStream {
    private final QueryCalls calls;
    private final String owner;
    private final Request.Query.At at;
    private final List<Integer> all;
    private final Selection selection;
    private final Deque<Reply.Part> fetched = new ArrayDeque<>();

    /** The partitions that have not been fetched whole, and the rank at which the first goes on. */
    private List<Integer> partitions;

    private long rank;
    private int partitionsGiven;
    private boolean foundFresh;
    private @Nullable CompletableFuture<Reply.Parts> asked;

    public PartStream(
            Dispatcher dispatcher,
            String owner,
            Request.Query.At at,
            Selection selection,
            List<Integer> partitions,
            long rank) {
        this(QueryCalls.ofSnapshot(dispatcher), owner, at, selection, partitions, rank);
    }

    PartStream(
            QueryCalls calls,
            String owner,
            Request.Query.At at,
            Selection selection,
            List<Integer> partitions,
            long rank) {
        this.calls = calls;
        this.owner = owner;
        this.at = at;
        all = partitions;
        this.selection = selection;
        this.partitions = partitions;
        this.rank = rank;
    }

    public boolean hasNext() {
        return !fetched.isEmpty() || !partitions.isEmpty();
    }

    /** That of the next part. */
    public int partition() {
        return all.get(partitionsGiven);
    }

    /** Has the owner start on more parts, unless it is at work or rows are still waiting here. */
    public void askAhead(int limit) {
        if (asked == null && !partitions.isEmpty() && fetched.stream().allMatch(part -> part.rows().length == 0))
            asked = ask(limit);
    }

    /** Whether any answer has called the epoch fresh. */
    boolean foundFresh() {
        return foundFresh;
    }

    /** Whether the next part is here or on its way. */
    boolean hasAsked() {
        return !fetched.isEmpty() || asked != null;
    }

    /** @param limit about how many rows are wanted, if the owner must be asked */
    public Reply.Part next(int limit) {
        if (fetched.isEmpty()) {
            CompletableFuture<Reply.Parts> reply = asked != null ? asked : ask(limit);
            asked = null;
            Reply.Parts answer = Futures.await(reply);
            fetched.addAll(answer.parts());
            foundFresh |= !answer.stale();
            partitions = partitions.subList(
                    (int) fetched.stream().filter(Reply.Part::isLast).count(), partitions.size());
            rank = fetched.getLast().isLast() ? 0 : fetched.getLast().next();
        }
        if (fetched.getFirst().isLast()) partitionsGiven++;
        return fetched.removeFirst();
    }

    private CompletableFuture<Reply.Parts> ask(int limit) {
        List<Integer> wanted = partitions;
        long from = rank;
        return ask(owner, wanted, from, limit).exceptionallyCompose(refusal -> {
            if (!lacksRows(refusal)) return CompletableFuture.failedFuture(refusal);
            // The partition may have moved around the time of the pin. Whoever owned it then keeps the rows of this
            // epoch.
            var found = new CompletableFuture<Reply.Parts>();
            var unused = CompletableFuture.allOf(calls.topology().addresses().stream()
                            .filter(node -> !node.equals(owner))
                            .map(node ->
                                    ask(node, wanted.subList(0, 1), from, limit).thenAccept(found::complete))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((done, failure) -> found.completeExceptionally(refusal));
            return found;
        });
    }

    private CompletableFuture<Reply.Parts> ask(String node, List<Integer> wanted, long from, int limit) {
        return calls.ask(
                node,
                Reply.Parts.class,
                limit,
                id -> new Request.Query(id, at, selection, wanted, new Request.Query.FromRank(from), limit));
    }

    public static boolean lacksRows(Throwable failure) {
        return Futures.cause(failure) instanceof RefusedException refused
                && (refused.reason() == Refusal.EPOCH_GONE || refused.reason() == Refusal.NOT_OWNER);
    }
}
