package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.plan.Plan;

/**
 * Keeps the streams' order through shuffles (R4), for one thread. Each ordered record carries a rank, and a later round
 * sorts its input by rank. So a stage gets its records as if one thread had taken each event through the whole job in turn.
 *
 * <pre>
 * rank:    read task's place in the manifest: int | for each shuffle so far, how many records the sender had sent: int
 * header:  length of the record: int | rank, whose first number a read task does not know and leaves out
 * </pre>
 *
 * Ranks are not in lineage, which holds each round's input already sorted. A job without a later ordered stage has none.
 */
public final class StreamOrder {
    /** In place of a read task, for what a partition sends before its first ordered record and after its last. */
    static final int BEFORE_ALL = -1, AFTER_ALL = Integer.MAX_VALUE;

    /** The size of the header that a read task writes. */
    static final int FIRST_HEADER_BYTES = 2 * Integer.BYTES;

    private static final int WARMED = 256;

    public final boolean needed;

    private final RankSort arrivals = new RankSort();

    /** The ranks of the ordered records in the gathered input. */
    private final Buffer ranks = new Buffer();

    private final Buffer received = new Buffer();
    private final Warmer warmer = new Warmer(WARMED);
    private int rankBytes;
    private int sender;

    /** The place in the input of the record that is being folded. */
    private int current;

    public StreamOrder(Plan plan) {
        needed =
                plan.stages().stream().anyMatch(stage -> stage.round() > 0 && stage.merge() == null && !stage.isTwin());
    }

    /** Adds a partition's ordered records to its input, in order and without their headers. */
    public void gather(Runs runs, int round, int bucket, Buffer input) {
        received.truncate(0);
        runs.concatenate(bucket, received, warmer);
        if (round == 0) takeInOrder(runs, runs.first(bucket), runs.first(bucket + 1), received, input);
        else takeSorted(round, received, input);
    }

    /** Forgets the ranks of the input so far. */
    public void startPart(int round) {
        rankBytes = rankNumbers(round) * Integer.BYTES;
        ranks.truncate(0);
        current = -1;
    }

    /** Starts a part of the first round's input: the records of the runs from {@code first} up to {@code limit}. */
    public void takeInOrder(Runs runs, int first, int limit, Buffer received, Buffer input) {
        startPart(0);
        long at = received.start();
        byte[] model = Runs.NO_MODEL;
        for (int run = first; run < limit; run++) {
            model = runs.addModel(run, model, input);
            int task = runs.taskOf(run);
            for (long end = at + runs.end(run) - runs.from(run);
                    at < end;
                    at += FIRST_HEADER_BYTES + Memory.getInt(at)) {
                ranks.addLong((long) RankSort.number(at, 0) << 32 | task);
                input.add(at + FIRST_HEADER_BYTES, Memory.getInt(at));
            }
        }
    }

    /** Starts a part of a later round's input. */
    public void takeSorted(int round, Buffer received, Buffer input) {
        startPart(round);
        if (received.size() == 0) return;
        int headerBytes = Integer.BYTES + rankBytes;
        for (long at = received.start(); at < received.end(); at += headerBytes + Memory.getInt(at)) arrivals.add(at);
        arrivals.sort(rankBytes / Integer.BYTES);
        for (int from = 0; from < arrivals.size(); from += WARMED) {
            int count = Math.min(WARMED, arrivals.size() - from);
            for (int i = 0; i < count; i++) warmer.set(i, arrivals.header(from + i));
            warmer.load(count, received.size() / arrivals.size());
            for (int i = 0; i < count; i++) {
                long header = warmer.get(i);
                ranks.add(header + Integer.BYTES, rankBytes);
                input.add(header + headerBytes, Memory.getInt(header));
            }
        }
        arrivals.clear();
    }

    /** Writes a read task's header for a record of that length, in place of {@link #open} and {@link #close}. */
    static void putFirstHeader(long at, long length, long sent) {
        Memory.putLong(at, sent << 32 | length);
    }

    public void startReading() {
        rankBytes = 0;
    }

    /** Call after {@link #gather}, and before the partition sends anything. */
    public void startFolding(int partition) {
        sender = partition;
        current = -1;
    }

    /** Call before each record of the gathered input. Whatever is sent until the next call takes its rank from that record. */
    public void nextRecord() {
        current++;
    }

    /** Writes the header of a record that is about to be added, and returns where the record starts. */
    int open(Buffer out, int sent) {
        addInt(out, 0);
        if (rankBytes > 0) addParentRank(out);
        addInt(out, sent);
        return out.size();
    }

    /** Call once the record that starts there has been added. */
    void close(Buffer out, int start) {
        Memory.putInt(out.start() + start - rankBytes - 2 * Integer.BYTES, out.size() - start);
    }

    /** A merged record follows the ordered ones and has no rank, so what it causes is ranked by its partition. */
    private void addParentRank(Buffer out) {
        long at = (long) current * rankBytes;
        if (current >= 0 && at < ranks.size()) {
            out.add(ranks.start() + at, rankBytes);
            return;
        }
        addInt(out, current < 0 ? BEFORE_ALL : AFTER_ALL);
        for (int added = Integer.BYTES; added < rankBytes; added += Integer.BYTES) addInt(out, sender);
    }

    public static int rankNumbers(int round) {
        return round + 2;
    }

    private static void addInt(Buffer out, int value) {
        long at = out.reserve(Integer.BYTES);
        Memory.putInt(at, value);
        out.endAt(at + Integer.BYTES);
    }
}
