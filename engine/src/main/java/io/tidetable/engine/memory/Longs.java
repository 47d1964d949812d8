package io.tidetable.engine.memory;

import java.util.Arrays;

/** A growable list of longs. */
public final class Longs {
    private static final long[] NONE = {};

    private long[] array = NONE;
    private int size;

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public long get(int index) {
        return array[index];
    }

    public void set(int index, long value) {
        array[index] = value;
    }

    public void add(long value) {
        if (size == array.length) grow(1);
        array[size++] = value;
    }

    /** Adds both or, if the stack overflows, neither. */
    public void addPair(long first, long second) {
        if (array.length - size < 2) grow(2);
        array[size++] = first;
        array[size++] = second;
    }

    /** The first place of that value, or -1. */
    public int indexOf(long value) {
        for (int i = 0; i < size; i++) if (array[i] == value) return i;
        return -1;
    }

    public int capacity() {
        return array.length;
    }

    public void removeFirst(int count) {
        size -= count;
        System.arraycopy(array, count, array, 0, size);
    }

    public long removeLast() {
        return array[--size];
    }

    public void truncate(int size) {
        this.size = size;
    }

    /** Lets go of the room that a burst left behind. */
    public void trim() {
        if (array.length > 4 * size + 64) array = Arrays.copyOf(array, size);
    }

    public void sort() {
        Arrays.sort(array, 0, size);
    }

    private void grow(int count) {
        array = Arrays.copyOf(array, Math.max(size + count, 2 * size + 8));
    }
}
