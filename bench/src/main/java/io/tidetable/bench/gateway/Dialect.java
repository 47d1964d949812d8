package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.load.Target;
import java.util.Map;
import java.util.Optional;

/** How a whole row is asked of a node's gateway, and how the reply is read. */
public interface Dialect {
    /** @param fields each value as text, by name; empty if there is no row */
    record Sample(long epoch, Map<String, String> fields) {}

    /** A request that a connection sends before its reads. */
    Optional<String> greeting();

    /** @param sampled whether the reply will go to {@link #sample} */
    String request(Target target, boolean sampled);

    /** The index after the reply that starts at {@code from}, or -1 if not all of it has arrived. */
    int endOfReply(ByteBuf in, int from);

    boolean isFreshRow(ByteBuf reply, boolean sampled);

    /** Empty for an error. */
    Optional<Sample> sample(ByteBuf reply);

    /** The index after the next line feed, or -1. */
    static int endOfLine(ByteBuf in, int from) {
        int lineFeed = in.indexOf(from, in.writerIndex(), (byte) '\n');
        return lineFeed < 0 ? -1 : lineFeed + 1;
    }
}
