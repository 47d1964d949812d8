package io.tidetable.engine.tuple;

import io.tidetable.api.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The ids of one schema's handles, and the positions of the fields that they name. An id is | schema: 18 | index: 14 |.
 *
 * <p>The index is the offset that the field has if the fields lie in the order of their declaration. They mostly do, and a tuple
 * then finds a field with no look-up. A deploy may have placed them otherwise, and those from the first that has moved are looked up.
 */
public final class FieldIds {
    public static final int FOREIGN = -1;
    public static final FieldIds NONE = new FieldIds(0, List.of(), _ -> FOREIGN);

    private static final int INDEX_BITS = 14;

    /** After a field that would end past this, indexes go up by one. That leaves room for the most fields that a schema can have. */
    private static final int MAX_OFFSET = 1 << (INDEX_BITS - 1);

    public final int first;
    private final int[] positions;

    /** @param handles in the order of their declaration */
    public FieldIds(int first, List<Field> handles, ToIntFunction<Field> positionOf) {
        this.first = first;
        positions = new int[handles.isEmpty() ? 0 : handles.getLast().id() - first + 1];
        Arrays.fill(positions, FOREIGN);
        for (Field handle : handles) positions[handle.id() - first] = positionOf.applyAsInt(handle);
    }

    /** The id of the first field of the schema with that number. */
    public static int firstOf(int schema) {
        return Math.multiplyExact(schema, 1 << INDEX_BITS);
    }

    /** The id that follows that of a field which takes so many bytes. */
    public static int after(int id, int bytes) {
        return id + (bytes > 0 && bytes <= MAX_OFFSET - id % (1 << INDEX_BITS) ? bytes : 1);
    }

    /** Whether an index, which may be any number, is one of the first so many. */
    public static boolean isBelow(int index, int limit) {
        return Integer.compareUnsigned(index, limit) < 0;
    }

    public int position(Field handle) {
        int index = handle.id() - first;
        return isBelow(index, positions.length) ? positions[index] : FOREIGN;
    }

    /** Those of all the handles. */
    public IntStream positions() {
        return Arrays.stream(positions).filter(position -> position != FOREIGN);
    }

    /** For each index, what the function gives for its field's position, or {@link #FOREIGN}. */
    public int[] byIndex(IntUnaryOperator ofPosition) {
        return Arrays.stream(positions)
                .map(position -> position == FOREIGN ? FOREIGN : ofPosition.applyAsInt(position))
                .toArray();
    }

    /** The limit below which each field's index is its offset, given all offsets {@link #byIndex}. */
    public static int directLimit(int[] offsets) {
        int index = 0;
        while (index < offsets.length && (offsets[index] == FOREIGN || offsets[index] == index)) index++;
        return index;
    }
}
