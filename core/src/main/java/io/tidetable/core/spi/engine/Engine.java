package io.tidetable.core.spi.engine;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows and user code. One engine serves one incarnation. */
public interface Engine {
    /** A quarter of the way from zero to the limits of 64 bits. */
    long LARGE_INTEGER = 1L << 61;

    /** Whether an integer is {@link #LARGE_INTEGER} or more, or below the negative of that. */
    static boolean isLarge(long integer) {
        return (integer + LARGE_INTEGER) >>> 62 != 0;
    }

    /**
     * Loads a job and gives the catalog with its additions, as the next version. Any thread.
     *
     * @throws IllegalArgumentException with the cause, if the job is wired wrongly or does not fit the catalog
     */
    Catalog describe(JobSpec job, @Nullable Catalog previous);

    /** As {@link #describe}, for a version that has run here before. It is spared the rules that only new versions must meet. */
    Catalog describeAgain(JobSpec job, Catalog previous);

    /** The duties of a running job whose catalog does not list them. A job that cannot be loaded has none. Any thread. */
    List<Duty> duties(JobSpec job, Catalog catalog);

    /**
     * The catalog of a running job of an earlier release, with its {@link io.tidetable.wire.catalog.UnnamedChanges}. It is unchanged if the
     * job cannot be loaded, since a deploy may be the cure for that. Any thread.
     */
    Catalog nameChanges(JobSpec job, Catalog catalog, long firstEpoch);

    /**
     * Loads a job that {@link #describe} accepted, with the catalog that it gave. Rows can be restored under that catalog
     * afterwards, whatever the outcome. Any thread.
     *
     * @throws IllegalArgumentException with the cause, if the job fails here, or declares other things than it did then
     */
    Program load(JobSpec job, Catalog catalog, int partitions);

    /** Call with each commit, before its epoch is read. */
    void learn(OutputClock clock);

    /** An empty partition, which costs next to nothing until it has rows. Any thread. */
    Rows create(int partition);

    /**
     * Divides one of a read task's blocks into a block for each node of another routing. Blocks of one task that have no
     * partition in common make a block again when they are put one after another. Any thread.
     */
    List<byte[]> split(byte[] block, Routing routing);

    /**
     * Answers the directed reads of a batch as {@link Rows#read} would, which costs far less than one by one. It leaves
     * those whose epoch has gone, or whose row is cold or does not fit. Any thread.
     */
    void read(Lookups batch, long epoch, long timeMillis);

    /**
     * The fields of a table that may hold a {@linkplain #isLarge large} integer in some version of some row on this node. Field
     * {@code n} has bit {@code n % 64}. Any thread.
     */
    long largeIntegerFields(int table);

    /** Off-heap bytes in use. Any thread. */
    long memoryBytes();

    ColdRows coldRows();

    /** For the fingerprints of idempotency keys, which {@link #memoryBytes} leaves out. Any thread. */
    OffHeap keyMemory();

    /** For the answers of idempotency keys. {@link #memoryBytes} leaves them out too, but they add to the memory pressure. Any thread. */
    OffHeap answerMemory();

    /** Where user code has been stuck on one record for a second or more (stage and key), or was seen not to be deterministic. */
    List<String> problems();

    /** The longest time for which a worker has been at one record, as far as calls of this method have seen. One thread only. */
    long stuckNanos();

    /** What each stage has done since the last call. Any thread. */
    List<StageWork> takeStageWork();
}
