package io.tidetable.node.client.released;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Codec;
import io.tidetable.wire.Format;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** The dialect of release 0.6.0. */
final class Version5 implements Dialect {
    static final Dialect DIALECT = new Version5();

    private final Codec<Request> requests = Codec.of(Request.class, Format.V5);
    private final Codec<Reply> replies = Codec.of(Reply.class, Format.V5);
    private final Codec<RetiredRequest> retiredRequests = Codec.of(RetiredRequest.class, Format.V5);
    private final Codec<RetiredReply> retiredReplies = Codec.of(RetiredReply.class, Format.V5);
    private final Set<Short> retiredTags = Arrays.stream(RetiredRequest.class.getPermittedSubclasses())
            .map(Codec::tag)
            .collect(Collectors.toUnmodifiableSet());

    private Version5() {}

    @Override
    public Request read(ByteBuf frame) {
        return retiredTags.contains(frame.getShort(frame.readerIndex()))
                ? retiredRequests.readAll(frame).current()
                : requests.readAll(frame);
    }

    @Override
    public void write(ByteBuf out, Reply reply) {
        if (reply instanceof Reply.ClusterMap map && map.cutOff())
            retiredReplies.write(out, new RetiredReply.LastMap(map));
        else replies.write(out, reply);
    }
}
