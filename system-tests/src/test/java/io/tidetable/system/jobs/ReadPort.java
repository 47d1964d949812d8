package io.tidetable.system.jobs;

import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client on one port, with all its ways to write and to read a table of {@code TeamJob}. */
interface ReadPort extends AutoCloseable {
    /** The epoch of an answer that names none. */
    long NO_EPOCH = -1;

    /** The sum of a row of which an answer gives only the key. */
    long ANY_SUM = -1;

    /** @param sums by key, without missing rows. It is null for an answer that shows no rows: an output's page, or a refusal as stale. */
    record Seen(long epoch, boolean stale, @Nullable Map<String, Long> sums) {}

    /** @param asked the keys to read. A query may give other rows too. */
    record Question(String table, List<String> asked) {}

    /** By their names. */
    SequencedMap<String, Function<Question, Seen>> reads();

    /** Sets the row's sum, or deletes the row for a sum of 0. Returns the update's stamp. */
    long set(String table, String key, long sum);

    /** Sends an event that adds one to the row. Returns its epoch. */
    long addOne(String table, String key);

    /** Goes on as the same client, but by another way: another node, connection or session object. */
    void move(int node);

    @Override
    void close();
}
