package io.tidetable.peer.load;

import io.lettuce.core.BitFieldArgs;
import io.lettuce.core.TransactionResult;
import io.lettuce.core.XAddArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.IntegerListOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Side;
import io.tidetable.peer.Input;
import io.tidetable.peer.Input.Kind;
import io.tidetable.peer.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One moderator's connection to one shard. WAITAOF blocks its connection, so the updates that fall due meanwhile go
 * together in the next transaction, behind one wait.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Replies come in order, so the last one's callback covers them all.
final class DurableWriter {
    static final int LABEL_AT = 0;
    static final int STRIKES_AT = Long.BYTES;
    static final int FLAG_AT = 2 * Long.BYTES;

    private static final BitFieldArgs.BitFieldType LONG = BitFieldArgs.signed(Long.SIZE);
    private static final int OUTBOX_ENTRIES = 1_000_000;
    private static final int REPLICAS = 2;
    /** A replica that is asked before its fsync reports that unasked only once a second, so the wait asks again. */
    private static final int WAIT_MILLIS = 2;

    private static final ProtocolKeyword WAITAOF = () -> Input.bytes("WAITAOF");

    /** @param saved takes whether the update is on three disks */
    record Update(Moderation moderation, Consumer<Boolean> saved) {}

    private final StatefulRedisConnection<byte[], byte[]> connection;
    private final RedisAsyncCommands<byte[], byte[]> valkey;
    private List<Update> gathered = new ArrayList<>();
    private boolean waiting;

    DurableWriter(StatefulRedisConnection<byte[], byte[]> connection) {
        this.connection = connection;
        valkey = connection.async();
        connection.setAutoFlushCommands(false);
    }

    synchronized void write(Update update) {
        gathered.add(update);
        if (!waiting) sendGathered();
    }

    private synchronized void sendGathered() {
        List<Update> batch = gathered;
        waiting = !batch.isEmpty();
        if (!waiting) return;
        gathered = new ArrayList<>();
        valkey.multi();
        batch.forEach(update -> queue(update.moderation));
        awaitDisks(batch, valkey.exec().toCompletableFuture());
    }

    private void awaitDisks(List<Update> batch, CompletableFuture<TransactionResult> applied) {
        var arguments =
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add(1).add(REPLICAS).add(WAIT_MILLIS);
        valkey.dispatch(WAITAOF, new IntegerListOutput<>(ByteArrayCodec.INSTANCE), arguments)
                .whenComplete((synced, failure) -> {
                    if (failure == null && (synced.getFirst() < 1 || synced.getLast() < REPLICAS)) {
                        awaitDisks(batch, applied);
                        return;
                    }
                    batch.forEach(
                            update -> update.saved.accept(failure == null && !applied.isCompletedExceptionally()));
                    sendGathered();
                });
        connection.flushCommands();
    }

    private void queue(Moderation moderation) {
        String key = moderation.target().key();
        boolean viewer = moderation.target().side() == Side.VIEWERS;
        BitFieldArgs fields = new BitFieldArgs();
        switch (moderation) {
            case Moderation.Verdict verdict -> {
                long flag = verdict.flag() ? 1 : 0;
                fields.set(LONG, LABEL_AT * Byte.SIZE, verdict.label()).set(LONG, FLAG_AT * Byte.SIZE, flag);
                tellJob(viewer ? Kind.VIEWER_FLAG : Kind.VIDEO_FLAG, key, flag);
            }
            case Moderation.Strike strike -> {
                fields.incrBy(LONG, STRIKES_AT * Byte.SIZE, strike.strikes());
                if (strike.correction() != 0)
                    tellJob(viewer ? Kind.VIEWER_CORRECTION : Kind.VIDEO_CORRECTION, key, strike.correction());
            }
        }
        valkey.bitfield(Shards.moderationKey(key), fields);
    }

    private void tellJob(Kind kind, String key, long number) {
        valkey.xadd(
                Input.bytes(Shards.OUTBOX),
                XAddArgs.Builder.maxlen(OUTBOX_ENTRIES).approximateTrimming(),
                Map.of(Input.NO_TAIL, Input.of(kind, key, Input.NO_TAIL, number)));
    }
}
