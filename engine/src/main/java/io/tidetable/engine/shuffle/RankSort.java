package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import java.util.stream.IntStream;

/**
 * Sorts one partition's records by their {@link StreamOrder} ranks. The start of a rank and the record's index share one long,
 * since sorting longs takes a fraction of the time that comparing ranks does. Only records whose starts are equal are compared.
 */
final class RankSort {
    /** The address of each record's header. */
    private final Longs places = new Longs();

    /** For each record, at first the first two numbers of its rank. */
    private final Longs keys = new Longs();

    private int lastTask;
    private int mostSent;
    private int indexBits;

    void clear() {
        places.truncate(0);
        keys.truncate(0);
        lastTask = 0;
        mostSent = 0;
    }

    void add(long header) {
        int task = number(header, 0);
        int sent = number(header, 1);
        if (task != StreamOrder.AFTER_ALL) lastTask = Math.max(lastTask, task);
        mostSent = Math.max(mostSent, sent);
        places.add(header);
        keys.add((long) task << 32 | sent);
    }

    /** @param numbers how many each rank has */
    void sort(int numbers) {
        indexBits = bits(size());
        int sentBits = bits(mostSent);
        int excess = Math.max(0, bits(lastTask + 2) + sentBits + indexBits - 63);
        for (int i = 0; i < size(); i++) {
            long task = Math.min(keys.get(i) >> 32, lastTask + 1L) - StreamOrder.BEFORE_ALL;
            keys.set(i, (task << sentBits | (int) keys.get(i)) >>> excess << indexBits | i);
        }
        keys.sort();
        for (int from = 0, to; from < size(); from = to) {
            for (to = from + 1; to < size() && keys.get(to) >>> indexBits == keys.get(from) >>> indexBits; ) to++;
            if (to - from > 1) sortTies(numbers, from, to);
        }
    }

    int size() {
        return keys.size();
    }

    /** The header of the record that is at that place in the sorted order. */
    long header(int at) {
        return place(keys.get(at));
    }

    private void sortTies(int numbers, int from, int to) {
        int at = from;
        for (long key : IntStream.range(from, to)
                .mapToObj(keys::get)
                .sorted((a, b) -> compare(numbers, place(a), place(b)))
                .toList()) keys.set(at++, key);
    }

    private static int compare(int numbers, long a, long b) {
        int order = 0;
        for (int i = 0; order == 0 && i < numbers; i++) order = Integer.compare(number(a, i), number(b, i));
        return order;
    }

    private long place(long key) {
        return places.get((int) (key & (1L << indexBits) - 1));
    }

    /** One of the numbers that follow the length in a record's header. */
    static int number(long header, int index) {
        return Memory.getInt(header + (1L + index) * Integer.BYTES);
    }

    private static int bits(int most) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(most);
    }
}
