package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Memory;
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

    public final boolean needed;

    private final RankSort arrivals = new RankSort();

    /** The ranks of the ordered records in the gathered input. */
    private final Buffer ranks = new Buffer();

    private int rankBytes;
    private int sender;

    /** The place in the input of the record that is being folded. */
    private int current;

    public StreamOrder(Plan plan) {
        needed = plan.stages().stream().anyMatch(stage -> stage.round() > 0 && stage.merge() == null);
    }

    /** Adds a partition's ordered records to its input, in order and without their headers. */
    public void gather(Runs runs, int round, int bucket, Buffer input) {
        rankBytes = rankBytes(round);
        ranks.truncate(0);
        int headerBytes = round == 0 ? rankBytes : Integer.BYTES + rankBytes;
        for (int run = runs.first(bucket); run < runs.first(bucket + 1); run++) {
            byte[] block = runs.block(runs.blockOf(run));
            for (int at = runs.from(run); at < runs.end(run); at += headerBytes + Bytes.getInt(block, at)) {
                if (round == 0) {
                    addInt(ranks, runs.blockOf(run));
                    addInt(ranks, RankSort.number(block, at, 0));
                    input.add(block, at + headerBytes, Bytes.getInt(block, at));
                } else {
                    arrivals.add(runs.blockOf(run), block, at);
                }
            }
        }
        if (round == 0) return;
        arrivals.sort(runs, rankBytes / Integer.BYTES);
        for (int i = 0; i < arrivals.size(); i++) {
            byte[] block = runs.block(arrivals.block(i));
            int header = arrivals.header(i);
            for (int number = 0; number < rankBytes / Integer.BYTES; number++)
                addInt(ranks, RankSort.number(block, header, number));
            input.add(block, header + headerBytes, Bytes.getInt(block, header));
        }
        arrivals.clear();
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

    private static int rankBytes(int round) {
        return (round + 2) * Integer.BYTES;
    }

    private static void addInt(Buffer out, int value) {
        long at = out.reserve(Integer.BYTES);
        Memory.putInt(at, value);
        out.endAt(at + Integer.BYTES);
    }
}
