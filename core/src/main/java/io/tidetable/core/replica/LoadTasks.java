package io.tidetable.core.replica;

import io.tidetable.core.lineage.Sections;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Cuts one load's chunks into tasks for the workers. The chunks of one checkpoint share no key, so several workers apply
 * them at once. Lineage is one worker's, since a digest depends on the order of the records.
 */
final class LoadTasks {

    /**
     * @param differing the first epoch whose digests differ
     * @param broken whether spilled lineage could not be read, or a standby has filled the memory within an epoch, so that the rows are half made
     * @param paused whether the task has stopped for lack of memory. It goes on from there when it is run again.
     */
    record Outcome(Load.Cost cost, Optional<Replay.Folded> differing, boolean broken, boolean paused) {}

    /** Applies some chunks in order, for as long as memory is left. */
    private final class Share {
        private final List<HistoryChunk> chunks;
        private List<HistoryChunk> withIds;
        private int next;

        /** Where the rows of the next chunk go on. */
        private int position;

        Share(List<HistoryChunk> chunks, List<HistoryChunk> withIds) {
            this.chunks = chunks;
            this.withIds = withIds;
        }

        Outcome apply() {
            Load.Cost spent = Load.Cost.NONE;
            Optional<Replay.Folded> differing = Optional.empty();
            while (next < chunks.size() && hasRoom.getAsBoolean()) {
                restoreRequestIds();
                HistoryChunk chunk = chunks.get(next);
                if (chunk.id().kind() == ChunkId.Kind.CHECKPOINT) {
                    spent = spent.plus(restoreRows(chunk));
                    continue;
                }
                next++;
                sections.add(chunk);
                if (!chunk.id().last()) continue;
                Replay.Folded folded = fold(chunk);
                spent = spent.plus(new Load.Cost(0, 0, folded.bytes(), folded.nanos()));
                if (differing.isEmpty() && !folded.divergence().isEmpty()) differing = Optional.of(folded);
            }
            return new Outcome(spent, differing, false, next < chunks.size());
        }

        private void restoreRequestIds() {
            for (HistoryChunk chunk : withIds) {
                if (chunk.id().kind() == ChunkId.Kind.CHECKPOINT)
                    CheckpointWriter.restoreRequestIds(
                            chunk, replica, replay.host().wallMillis());
            }
            withIds = List.of();
        }

        private Load.Cost restoreRows(HistoryChunk chunk) {
            long start = replay.host().nanos();
            byte[] rows = CheckpointWriter.rowsOf(chunk);
            if (rows.length > 0)
                position = replica.rows.restore(replay.catalog(), chunk.id().to(), rows, position, hasRoom);
            boolean whole = position == rows.length;
            if (whole) {
                next++;
                position = 0;
            }
            return new Load.Cost(whole ? chunk.bytes() : 0, replay.host().nanos() - start, 0, 0);
        }
    }

    private final Replica replica;
    private final Replay replay;
    private final int width;

    /** A replica that goes on from its head may have readers. */
    private final boolean continues;

    private final Sections sections;
    private final BooleanSupplier hasRoom;
    private final Supplier<MemoryGuard> guards;

    /** What is still to be freed. That must come before the rows have readers or older versions. */
    private Optional<Expired> expired;

    /** @param width the most workers to use */
    LoadTasks(
            Replica replica,
            Replay replay,
            Optional<Expired> expired,
            int width,
            Sections sections,
            BooleanSupplier hasRoom,
            Supplier<MemoryGuard> guards) {
        this.guards = guards;
        this.hasRoom = hasRoom;
        this.sections = sections;
        this.replica = replica;
        this.replay = replay;
        this.width = width;
        continues = replica.head > 0;
        this.expired = continues ? Optional.empty() : expired;
    }

    /**
     * Takes the first chunks. Their tasks may run side by side, once all earlier ones have ended.
     *
     * @param all whether no others are to come
     */
    List<Supplier<Outcome>> next(Deque<HistoryChunk> chunks, boolean all) {
        ChunkId first = chunks.getFirst().id();
        boolean shared = width > 1 && first.kind() == ChunkId.Kind.CHECKPOINT;
        List<HistoryChunk> taken = new ArrayList<>();
        while (!chunks.isEmpty() && (!shared || chunks.getFirst().id().to() == first.to()))
            taken.add(chunks.removeFirst());
        int count = shared ? Math.min(width, taken.size()) : 1;
        boolean last = all && chunks.isEmpty();
        var unfinished = new AtomicInteger(count);
        List<Supplier<Outcome>> tasks = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            List<HistoryChunk> some = taken.subList(i * taken.size() / count, (i + 1) * taken.size() / count);
            // The idempotency table has one writer, and takes request ids in their order.
            var share = new Share(some, i == 0 ? taken : List.of());
            tasks.add(() -> {
                Outcome outcome = tryApplying(share).orElse(null);
                if (outcome == null) return new Outcome(Load.Cost.NONE, Optional.empty(), true, false);
                if (last && !outcome.paused && unfinished.decrementAndGet() == 0) freeExpired();
                return outcome;
            });
        }
        return tasks;
    }

    private static Optional<Outcome> tryApplying(Share share) {
        try {
            return Spill.tryReading(share::apply);
        } catch (MemoryGuard.FullException _) {
            return Optional.empty();
        }
    }

    private void freeExpired() {
        expired.ifPresent(rows -> rows.free(replica));
        expired = Optional.empty();
    }

    private Replay.Folded fold(HistoryChunk last) {
        boolean keepVersions = continues || last.id().to() > replay.wholeEpoch();
        if (keepVersions) freeExpired();
        List<Block> guarded = sections.all().stream().map(guards.get()::around).toList();
        Replay.Folded folded =
                replay.fold(replica, last, guarded, keepVersions ? Replay.OldVersions.KEPT : Replay.OldVersions.UNREAD);
        sections.clear();
        replica.idempotency.add(folded.requestIds());
        return folded;
    }
}
