package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a source that a rename may have robbed of a value. A source keeps the fields that its job has dropped,
 * so the schemas alone do not show it. Such a record has a value that the job does not read, and none for a field that the job
 * has gained after that one, or has brought back.
 */
final class Renaming {
    /** The positions of the old fields that the job does not declare. */
    private final int[] unread;

    /** By the positions of the old fields. */
    private final List<Rename> renames = new ArrayList<>();

    /** The old fields before the last that the job declares. Null if it declares one that no old record has. */
    private final @Nullable Slots beforeLast;

    /** @param from without rules for events */
    Renaming(Shape from, Shape to) {
        Set<String> declared = to.ids()
                .positions()
                .mapToObj(position -> to.field(position).name())
                .collect(Collectors.toSet());
        List<Catalog.Field> old =
                IntStream.range(0, from.width()).mapToObj(from::field).toList();
        int[] read = IntStream.range(0, old.size())
                .filter(i -> declared.contains(old.get(i).name()))
                .toArray();
        // No job sees an import's record, and it takes every field.
        unread = IntStream.range(0, declared.isEmpty() ? 0 : old.size())
                .filter(i -> !declared.contains(old.get(i).name()))
                .toArray();
        for (int dropped : unread)
            for (int other : read)
                if (to.successorsOf(old.get(dropped).name())
                        .contains(old.get(other).name())) renames.add(new Rename(dropped, other));
        beforeLast = read.length < declared.size() || read.length == 0
                ? null
                : new Slots(new Shape(from.name(), old.subList(0, Math.max(1, read[read.length - 1]))));
    }

    /** @param record decoded from the bytes between those addresses */
    boolean mayHaveRobbed(Slots record, long from, long end) {
        if (IntStream.of(unread).allMatch(position -> isDefault(record, position))) return false;
        return beforeLast == null
                || beforeLast.decodeChecked(from, end) >= end
                || renames.stream()
                        .anyMatch(rename ->
                                !isDefault(record, rename.dropped()) && isDefault(record, rename.successor()));
    }

    private static boolean isDefault(Slots record, int position) {
        int slot = record.shape().slot(position);
        if (!record.shape().isRun(position)) return record.number(slot) == 0;
        return record.length(slot) == 0
                || (record.shape().type(position) == FieldType.FLOATS
                        && Memory.isZero(record.address(slot), record.length(slot)));
    }
}
