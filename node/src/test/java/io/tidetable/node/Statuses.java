package io.tidetable.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Codec;
import java.util.List;

/** Statuses that are zeros and empty lists, but for their controller and the node n1. */
public final class Statuses {
    /** The part of a status up to its controller. */
    record Head(String cluster, boolean healthy, boolean serving, String controller) {}

    private Statuses() {}

    public static Status of(String controller, String state, boolean holdsCopies) {
        ByteBuf bytes = Unpooled.buffer();
        Codec.of(Head.class).write(bytes, new Head("1", true, true, controller));
        Status empty = Codec.of(Status.class).read(bytes.writeZero(4096));
        var n1 = new Status.NodeStatus(
                "n1",
                "",
                state,
                false,
                "",
                1,
                0,
                0,
                Codec.of(Status.NodeLoad.class).read(bytes),
                holdsCopies,
                "");
        return empty.covering(List.of(), true, true, List.of(), List.of(), List.of(n1));
    }
}
