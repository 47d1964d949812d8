package io.tidetable.client;

import java.util.Arrays;
import java.util.Objects;

/** The rows that one read asks for, each with its own choice of fields. Do not add to it while it is being read. */
public final class ReadSet {
    private Selection[] selections = new Selection[1];
    private int[] keyEnds = new int[1];
    private byte[] keys = {};
    private int size;

    /** @throws RefusedException if the key is empty or too long */
    public ReadSet add(Selection selection, String key) {
        return add(selection, PackedWriter.utf8("a key", key));
    }

    public ReadSet add(Selection selection, byte[] key) {
        return add(selection, key, 0, key.length);
    }

    /** The key is copied. */
    public ReadSet add(Selection selection, byte[] bytes, int from, int length) {
        RowKey.checkLength(length);
        int start = keyStart(size);
        if (size == selections.length) {
            selections = Arrays.copyOf(selections, Math.max(32, 4 * size));
            keyEnds = Arrays.copyOf(keyEnds, selections.length);
        }
        if (start + length > keys.length)
            keys = Arrays.copyOf(keys, size == 0 ? length : Math.max(512, 2 * (start + length)));
        System.arraycopy(bytes, from, keys, start, length);
        selections[size] = selection;
        keyEnds[size++] = start + length;
        return this;
    }

    public int size() {
        return size;
    }

    public Selection selection(int place) {
        return selections[Objects.checkIndex(place, size)];
    }

    public RowKey row(int place) {
        return new RowKey(selection(place).table(), Arrays.copyOfRange(keys, keyStart(place), keyEnds[place]));
    }

    /** Holds all the keys, for a caller that wants no copies. It must not be changed. */
    public byte[] keys() {
        return keys;
    }

    public int keyStart(int place) {
        return place == 0 ? 0 : keyEnds[place - 1];
    }

    public int keyLength(int place) {
        return keyEnds[place] - keyStart(place);
    }
}
