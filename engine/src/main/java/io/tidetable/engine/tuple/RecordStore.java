package io.tidetable.engine.tuple;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Longs;
import java.util.stream.IntStream;

/** Decoded records of one shape, side by side in two arrays. Each has a key hash, and a weight: how many it stands for. */
public final class RecordStore {
    private static final int HASH = 0;
    private static final int WEIGHT = 1;
    private static final int FIELDS = 2;

    private final Longs values = new Longs();
    private final Bytes runs = new Bytes();
    private final Slots view;
    private final int[] runPositions;
    private final int stride;
    private int size;

    public RecordStore(Shape shape) {
        view = new Slots(shape);
        runPositions = IntStream.range(0, shape.width())
                .filter(i -> Shape.isRun(shape.type(i)))
                .toArray();
        stride = FIELDS + shape.width();
    }

    public int size() {
        return size;
    }

    public long bytes() {
        return (long) values.size() * Long.BYTES + runs.size();
    }

    public void add(Slots record, long hash, long weight) {
        int at = values.extend(stride);
        long[] array = values.array();
        array[at + HASH] = hash;
        array[at + WEIGHT] = weight;
        System.arraycopy(record.values, record.base, array, at + FIELDS, stride - FIELDS);
        for (int position : runPositions) array[at + FIELDS + position] = keep(record, position);
        size++;
    }

    public long hash(int index) {
        return values.get(index * stride + HASH);
    }

    public long weight(int index) {
        return values.get(index * stride + WEIGHT);
    }

    /** Loads from the record, to bring it into the cache. */
    public long touch(int index) {
        return values.get(index * stride) + values.get(index * stride + stride - 1);
    }

    /** Likewise for one of its runs, which must not be empty. */
    public long touchRun(int index, int position) {
        return runs.array()[(int) (values.get(index * stride + FIELDS + position) >>> 32)];
    }

    /** Valid until the next call on this store. */
    public Slots get(int index) {
        view.point(values.array(), index * stride + FIELDS, runs.array());
        return view;
    }

    /**
     * Merges a record into the one at that index, which stays as it was if the merge throws.
     *
     * @param backup room for one record's values
     */
    public void merge(int index, Slots from, long weight, KeyedFlow.Merge merge, int key, long[] backup) {
        Slots into = get(index);
        System.arraycopy(into.values, into.base, backup, 0, backup.length);
        into.own.truncate(0);
        try {
            merge.merge(into, from);
            if (into.isOwn(key) && !into.sameRun(from, key))
                throw new IllegalStateException("a merge must not change the key");
        } catch (Throwable e) {
            System.arraycopy(backup, 0, into.values, into.base, backup.length);
            throw e;
        }
        into.values[index * stride + WEIGHT] += weight;
        for (int position : runPositions) if (into.isOwn(position)) writeBack(into, position, backup[position]);
    }

    public void truncate(int size) {
        this.size = size;
        values.truncate(size * stride);
        if (size == 0) runs.truncate(0);
    }

    private void writeBack(Slots record, int position, long before) {
        int length = record.length(position);
        int at = (int) (before >>> 32);
        if (length > (int) before) {
            record.setNumber(position, keep(record, position));
            return;
        }
        System.arraycopy(record.array(position), record.offset(position), runs.array(), at, length);
        record.setNumber(position, Slots.run(at, length));
    }

    private long keep(Slots record, int position) {
        long run = Slots.run(runs.size(), record.length(position));
        runs.add(record.array(position), record.offset(position), record.length(position));
        return run;
    }
}
