package io.tidetable.client.internal.net;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.Predicate;

/** Fetches the map, from one node after another until one gives a map that is good enough. */
public final class MapCall extends NodeCall<Reply> {
    private final Predicate<Reply> suffices;
    private String asked = "";
    private long askedNanos;

    private MapCall(Dispatcher dispatcher, Predicate<Reply> suffices) {
        super(dispatcher, Reply.class, Request.GetMap::new);
        this.suffices = suffices;
    }

    /** The last map of a node that is cut off will do too. */
    public static MapCall any(Dispatcher dispatcher) {
        var call = new MapCall(dispatcher, answer -> true);
        call.withoutQuorum();
        return call;
    }

    /** A map with every deploy that has ended by now, and with the schemas of that committed epoch's rows. */
    public static MapCall current(Dispatcher dispatcher, long epoch) {
        return new MapCall(
                dispatcher, answer -> answer instanceof Reply.ClusterMap map && !map.cutOff() && map.epoch() >= epoch);
    }

    /** A map with a deploy that some node knows of already. Others may lack it until the deploy has ended. */
    public static MapCall after(Dispatcher dispatcher, int catalogVersion) {
        return new MapCall(
                dispatcher,
                answer ->
                        answer instanceof Reply.ClusterMap map && map.catalog().version() > catalogVersion);
    }

    @Override
    public String route(long now) {
        askedNanos = now;
        asked = super.route(now);
        return asked;
    }

    @Override
    public void onAnswer(Reply reply) {
        dispatcher.onMap(asked, reply, askedNanos);
        if (suffices.test(reply)) succeed(reply);
        else
            onReply(new Reply.Refused(
                    reply.id(), Refusal.UNAVAILABLE, asked + " is cut off or behind, so its map may be old"));
    }
}
