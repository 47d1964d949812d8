package io.tidetable.core.replica;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Runs a partition's epochs again from their lineage, on a worker, for a load or for a standby.
 *
 * @param programs by job version
 * @param wholeEpoch the newest readable one. Clients know no later one, so request ids do not age past it.
 */
record Replay(Catalog catalog, Map<Integer, Program> programs, long wholeEpoch, UncountedEpochs uncounted, Host host) {

    /** What becomes of the versions of rows that an epoch replaces. */
    enum OldVersions {
        /** The rows may have readers of earlier epochs, or the epoch may yet be aborted. */
        KEPT,
        /** The rows may have had readers, but the epoch is committed, and no earlier one need be read any more. */
        GIVEN_UP,
        /** The rows are being loaded, and have never had a reader. */
        UNREAD
    }

    /**
     * One epoch that has run again. Its request ids are not in the idempotency table yet, since they could not be taken back.
     *
     * @param divergence R15: what differs from the first run, or empty
     */
    record Folded(long epoch, IdempotencyTable.Applied requestIds, long bytes, long nanos, String divergence) {}

    /**
     * @param last the last part of one epoch's lineage, which follows the replica's last
     * @param sections the input that all its parts have
     */
    Folded fold(Replica replica, HistoryChunk last, List<Block> sections, OldVersions versions) {
        long start = host.nanos();
        long epoch = last.id().to();
        long bytes = last.sections().getFirst().length;
        for (Block section : sections) bytes += section.size();
        Lineage lineage = Lineage.of(last);
        RecordedRounds inputs = lineage.inputs(sections);
        replica.idempotency().expire(Math.min(last.id().from(), wholeEpoch), lineage.timeMillis(), uncounted);
        var task =
                new Program.Task(replica.rows, FlatEntries.of(lineage.updates()).bodies());
        Program program = Objects.requireNonNull(programs.get(lineage.jobVersion()));
        List<Long> digests = switch (versions) {
            case KEPT -> program.follow(epoch, lineage.timeMillis(), task, inputs);
            case GIVEN_UP -> program.followInPlace(epoch, lineage.timeMillis(), task, inputs);
            case UNREAD -> program.replay(epoch, lineage.timeMillis(), task, inputs);
        };

        String divergence = "";
        for (int table = 0; table < lineage.digests().size() && divergence.isEmpty(); table++) {
            if (!lineage.digests().get(table).equals(digests.get(table)))
                divergence = describe(program, table, replica.partition(), epoch);
        }
        return new Folded(
                epoch,
                IdempotencyTable.Applied.of(lineage.updates(), lineage.timeMillis(), catalog),
                bytes,
                host.nanos() - start,
                divergence);
    }

    private String describe(Program program, int table, int partition, long epoch) {
        String stages = program.stagesWriting(table).stream()
                .map(stage -> "'" + stage + "'")
                .collect(Collectors.joining(" or "));
        return "the job is not deterministic: table '%s', partition %d, epoch %d replayed to another digest%s"
                .formatted(
                        catalog.tables().get(table).name(),
                        partition,
                        epoch,
                        stages.isEmpty() ? "" : " in stage " + stages);
    }
}
