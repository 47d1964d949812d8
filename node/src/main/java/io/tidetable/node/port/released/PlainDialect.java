package io.tidetable.node.port.released;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.UpdateFrame;

/** A dialect that has today's records, without the components that they have gained since its format. */
final class PlainDialect implements Dialect {
    private final Codec<Request> requests;
    private final Codec<Reply> replies;

    PlainDialect(Format format) {
        requests = Codec.of(Request.class, format);
        replies = Codec.of(Reply.class, format);
    }

    @Override
    public boolean predatesFrames() {
        return false;
    }

    @Override
    public Request read(ByteBuf frame) {
        return requests.readAll(frame);
    }

    @Override
    public void write(ByteBuf out, Reply reply) {
        if (reply instanceof Reply.Saved saved) UpdateFrame.write(out, saved);
        else replies.write(out, reply);
    }
}
