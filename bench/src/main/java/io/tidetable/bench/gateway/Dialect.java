package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.load.Target;
import java.util.Map;
import java.util.Optional;

/** How a whole row is asked of a node's gateway, and how the reply is read. */
public interface Dialect {
    /** The epoch of an answer that states none. */
    long NO_EPOCH = -1;

    /** @param fields each value as text, by name; empty unless the read is checked */
    record Answer(long epoch, boolean stale, boolean found, Map<String, String> fields) {}

    /** From a node's base port. */
    int portOffset();

    /** Of one reader. */
    int connections();

    default boolean pipelines() {
        return connections() == 1;
    }

    /** A request that a connection sends before its reads. */
    Optional<String> greeting();

    /** @param checked whether the row's values are needed */
    String request(Target target, boolean checked);

    /** The index after the reply that starts at {@code from}, or -1 if not all of it has arrived. */
    int endOfReply(ByteBuf in, int from);

    /** Empty for an error. */
    Optional<Answer> answer(ByteBuf reply, boolean checked);

    /** The index after the next line feed, or -1. */
    static int endOfLine(ByteBuf in, int from) {
        int lineFeed = in.indexOf(from, in.writerIndex(), (byte) '\n');
        return lineFeed < 0 ? -1 : lineFeed + 1;
    }
}
