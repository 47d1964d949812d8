package io.tidetable.core.shuffle;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Routing;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that read tasks have sent straight to this owner. They outlast an abort and a change of owners, but R2 lets an epoch
 * use one only if its reader has sent or amended it in the current routing version.
 *
 * <p>A reader counts on a block being here. So a block goes only when its stream has moved past it, when its reader says so, or when
 * its reader is no member any more. Until then it counts against its reader's room for this owner.
 */
public final class LargeBlocks {
    private static final class Kept {
        final Peer reader;
        final ToExecutor.Block block;

        /** Null until the reader has said what this owner's records are in the current routing version. */
        ToExecutor.@Nullable Amendment amendment;

        Kept(Peer reader, ToExecutor.Block block) {
            this.reader = reader;
            this.block = block;
        }
    }

    private final ClusterState state;
    private final Peer self;
    private final BiFunction<byte[], Routing, List<byte[]>> splitter;
    private final Map<ToExecutor.AttemptId, Kept> blocks = new HashMap<>();

    /** @param splitter as {@link Engine#split} */
    public LargeBlocks(ClusterState state, Peer self, BiFunction<byte[], Routing, List<byte[]>> splitter) {
        this.state = state;
        this.self = self;
        this.splitter = splitter;
    }

    /** @param routingVersion the reader's, which is not ahead of this node's */
    public void receive(Peer reader, long routingVersion, ToExecutor.ToKeeper message) {
        boolean current = routingVersion == state.routingVersion();
        if (!current && !(ToExecutor.ToKeeper.outlastsRouting(state) && state.isMember(reader))) return;
        switch (message) {
            case ToExecutor.Block block -> {
                var kept = new Kept(reader, block);
                if (current)
                    kept.amendment = ToExecutor.Amendment.none(block.origin().attempt());
                blocks.put(id(reader, block.origin().attempt()), kept);
            }
            case ToExecutor.KeepOnly(List<Long> attempts) -> {
                Set<Long> wanted = Set.copyOf(attempts);
                blocks.keySet().removeIf(id -> id.reader() == reader.incarnation() && !wanted.contains(id.attempt()));
            }
            case ToExecutor.Amendment amendment -> {
                Kept kept = blocks.get(id(reader, amendment.attempt()));
                if (kept != null && current) kept.amendment = amendment;
            }
        }
    }

    /** This owner's records of that attempt, unless some have yet to come. */
    byte @Nullable [] recordsOf(ToExecutor.AttemptId attempt) {
        Kept kept = blocks.get(attempt);
        ToExecutor.Amendment amendment = kept == null ? null : kept.amendment;
        if (kept == null || amendment == null) return null;
        byte[] own = amendment.gave() ? ownPartOf(kept.block.records()) : kept.block.records();
        if (amendment.gained().length == 0) return own;
        return ByteBuffer.allocate(own.length + amendment.gained().length)
                .put(own)
                .put(amendment.gained())
                .array();
    }

    private byte[] ownPartOf(byte[] block) {
        return splitter.apply(block, state.layout().routing())
                .get(state.layout().owners().indexOf(self));
    }

    public void withdraw(Peer reader, ToExecutor.Withdrawal withdrawal) {
        withdrawal.attempts().forEach(attempt -> blocks.remove(id(reader, attempt)));
    }

    /** R1: drops the attempts that can no longer continue their streams. */
    public void dropOvertaken() {
        blocks.values().removeIf(kept -> Staging.overtaken(kept.block.origin(), state));
    }

    /** Call when the routing version has changed. */
    public void rerouted() {
        if (!ToExecutor.ToKeeper.outlastsRouting(state)) blocks.clear();
        blocks.values().removeIf(kept -> !state.isMember(kept.reader));
        blocks.values().forEach(kept -> kept.amendment = null);
    }

    private static ToExecutor.AttemptId id(Peer reader, long attempt) {
        return new ToExecutor.AttemptId(reader.incarnation(), attempt);
    }
}
