package io.tidetable.client.internal.net;

import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A request that is not about a row, to any node or to a given one. */
public class NodeCall<T extends Reply> extends Call<T> {
    private final Class<T> answer;
    private final LongFunction<Request> request;
    private @Nullable String node;
    private Links.TrafficClass trafficClass = Links.TrafficClass.POINT;
    private long expectedNanos;
    private int partition = -1;
    private boolean writes;
    private boolean once;
    private boolean needsQuorum = true;

    /** Goes to the first seed that is not suspected, and on to another node if that one fails or is late. */
    public NodeCall(Dispatcher dispatcher, Class<T> answer, LongFunction<Request> request) {
        super(dispatcher);
        this.answer = answer;
        this.request = request;
    }

    /** Goes to this node alone, on the connection for bulk data. */
    public NodeCall<T> onlyTo(String address) {
        node = address;
        trafficClass = Links.TrafficClass.BULK;
        return this;
    }

    /** Goes to this node alone, and is tried once. */
    public NodeCall<T> onceTo(String address) {
        node = address;
        once = true;
        return this;
    }

    /** Goes to whichever node owns the partition at each try, on the connection for bulk data. */
    public NodeCall<T> toOwnerOf(int partition) {
        this.partition = partition;
        trafficClass = Links.TrafficClass.BULK;
        return this;
    }

    /** How long the node may rightly take. */
    public NodeCall<T> taking(Duration expected) {
        expectedNanos = expected.toNanos();
        return this;
    }

    /** A node that is cut off can answer it. */
    public NodeCall<T> withoutQuorum() {
        needsQuorum = false;
        return this;
    }

    public NodeCall<T> writing() {
        writes = true;
        return this;
    }

    @Override
    public String route(long now) {
        if (partition >= 0) return dispatcher.view().topology().owner(partition);
        if (node != null) return node;
        Links links = dispatcher.links();
        return links.answersCutOff(now)
                .filter(cutOff -> !needsQuorum)
                .orElseGet(() -> links.choose(dispatcher.view().contacts(), failures(), now));
    }

    @Override
    public Request request(long id) {
        return request.apply(id);
    }

    @Override
    public void onAnswer(Reply reply) {
        succeed(answer.cast(reply));
    }

    /** Each try gets longer, so that a slow network still gets its answer. */
    @Override
    public boolean late(long waitedNanos) {
        return waitedNanos > expectedNanos + GRACE_NANOS * (2L + failures());
    }

    @Override
    public boolean leaves(String address) {
        return node == null;
    }

    @Override
    public boolean retries(Refusal reason) {
        // One address may have gone to another cluster, while the others have not.
        if (reason == Refusal.OTHER_CLUSTER)
            return node == null && failures() < dispatcher.view().contacts().size();
        return !once && passes(reason) && (node == null || reason != Refusal.NOT_OWNER);
    }

    @Override
    public Links.TrafficClass trafficClass() {
        return trafficClass;
    }

    @Override
    public @Nullable OutcomeUnknownException unknown(String cause) {
        return writes ? new OutcomeUnknownException(cause, null) : null;
    }
}
