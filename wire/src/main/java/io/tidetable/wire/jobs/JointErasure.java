package io.tidetable.wire.jobs;

import static java.util.function.Predicate.not;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.RowsCheck;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * An erasure of rows in named jobs. Each job that has some of the rows runs an erasure of its own, under its own number.
 *
 * @param number what the caller is given. It is random and above any epoch, unless the erasure began in main alone and has that part's number.
 * @param namedRows how many rows the caller has named, as a check on one who gives them again
 * @param kept the tables that the caller has not named, and in which a part has found a key
 * @param check of the rows that the caller has named. None if an earlier release has recorded the erasure.
 */
public record JointErasure(
        long number,
        List<Part> parts,
        @Since(Format.V7) int namedRows,
        @Since(Format.V8) List<Kept> kept,
        @Since(Format.V9) List<RowsCheck> check) {
    public static final long FIRST_NUMBER = 1_000_000_000_000_000L;

    /**
     * A part may also stand for an output, under a negative number. Clients of 0.7.0 pass over it as that of a removed job.
     *
     * @param job a {@link NamedJob#number}, or that of main
     */
    public record Part(long job, long erasure) {
        /** The part of a job that is yet to begin it. No job knows this number, so a client of 0.7.0 cannot take it for done. */
        public static Part awaited(long job) {
            return new Part(job, Long.MAX_VALUE);
        }

        /** The output may hold the keys, so a job that begins to follow it needs a further part. */
        public static Part watched(String output) {
            return awaited(numberOf(output));
        }

        /** That job's parts allow for its feed of the output. */
        public static Part followed(String output, long job) {
            return new Part(numberOf(output), job);
        }

        /** That job is awaited once more, since its part has found waiting records, which may yet make rows in any table. */
        public static Part folding(long job) {
            return followed(":folding", job);
        }

        /** Stands for one decision that has made the erasure await jobs, so that no caller who lacks that news can undo it. */
        private static Part reopened(long stateVersion) {
            return followed("", stateVersion);
        }

        public boolean isAwaited() {
            return isOpen() && job >= 0;
        }

        public boolean isWatched() {
            return isOpen() && job < 0;
        }

        /** Whether it shows that some job has followed an output with the keys. */
        public boolean tellsOfFeed() {
            return isFollowed() && !equals(folding(erasure));
        }

        private boolean isOpen() {
            return equals(awaited(job));
        }

        private boolean isFollowed() {
            return !isOpen() && job < 0;
        }

        private static long numberOf(String output) {
            return UUID.nameUUIDFromBytes(output.getBytes(StandardCharsets.UTF_8))
                            .getMostSignificantBits()
                    | Long.MIN_VALUE;
        }
    }

    /** @param erasure the number of the erasure by which the caller has erased the keys there too, or one of the constants */
    public record Kept(String table, long erasure) {
        /** The erasure stays pending until the caller erases or spares the table. */
        public static final long UNDECIDED = 0;

        /** The caller has been told of the table, and leaves it as it is. */
        public static final long SPARED = -1;

        public static Kept undecided(String table) {
            return new Kept(table, UNDECIDED);
        }

        public static Kept spared(String table) {
            return new Kept(table, SPARED);
        }
    }

    public record WithRows(JointErasure erasure, List<ErasureState.Row> rows) {}

    /** The numbers of the jobs that are yet to begin a part. */
    public List<Long> awaited() {
        return parts.stream().filter(Part::isAwaited).map(Part::job).toList();
    }

    public List<String> undecidedTables() {
        return kept.stream()
                .filter(table -> table.erasure == Kept.UNDECIDED)
                .map(Kept::table)
                .toList();
    }

    public JointErasure withParts(List<Part> others) {
        return new JointErasure(number, List.copyOf(others), namedRows, kept, check);
    }

    /** The first decision on a table stands. */
    public JointErasure withKept(List<Kept> more) {
        Map<String, Kept> byTable = new TreeMap<>();
        for (Kept table : Stream.concat(kept.stream(), more.stream()).toList())
            byTable.merge(table.table, table, (first, later) -> first.erasure == Kept.UNDECIDED ? later : first);
        return new JointErasure(number, parts, namedRows, List.copyOf(byTable.values()), check);
    }

    /** Without the watch of outputs, and the wait for jobs that have been removed. */
    public JointErasure ended() {
        return withParts(parts.stream().filter(not(Part::isOpen)).toList());
    }

    /**
     * After a job has stopped following those outputs. A feed that no part allows for may have read the keys, and no later look
     * would find that feed. One that comes back later counts as new.
     *
     * @param reached by number, that job and all that follow it directly or through others
     */
    public JointErasure afterFeeds(long job, List<String> outputs, Map<Long, JobNames> reached, long stateVersion) {
        List<String> watched = outputs.stream()
                .filter(output -> parts.contains(Part.watched(output)))
                .toList();
        List<Part> next = new ArrayList<>(parts);
        boolean unseen = false;
        for (String output : watched) unseen |= !next.remove(Part.followed(output, job));
        if (unseen) {
            next.add(Part.reopened(stateVersion));
            reached.forEach((follower, names) -> {
                next.add(Part.awaited(follower));
                names.outputs().forEach(output -> next.add(Part.watched(output)));
            });
        }
        return withParts(next.stream().distinct().toList());
    }

    /** Whether a job is yet to begin a part, or may have to. */
    public boolean isOpen() {
        return parts.stream().anyMatch(Part::isOpen);
    }

    /**
     * Two callers may take one erasure further at once. No part that either has begun is lost. What either has closed stays closed,
     * unless the other has found a new feed.
     */
    public JointErasure mergedWith(JointErasure other) {
        return withKept(other.kept)
                .withParts(Stream.concat(parts.stream(), other.parts.stream())
                        .distinct()
                        .filter(part -> !part.isOpen() || keepsOpen(part, other) || other.keepsOpen(part, this))
                        .toList());
    }

    private boolean keepsOpen(Part part, JointErasure other) {
        return parts.contains(part)
                && (other.parts.contains(part)
                        || parts.stream().anyMatch(own -> own.isFollowed() && !other.parts.contains(own)));
    }
}
