package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.MalformedException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives records that were packed for one schema the form of another, by the names of fields and of choices. A record is
 * held to neither schema's rules for events, since those do not bind what a stage emits or merges.
 */
public final class Conversion {
    private final Slots old;
    private final Slots converted;

    /** For each old field its position in the new schema, or -1. */
    private final int[] positions;

    public Conversion(Shape from, Shape to) {
        old = new Slots(new Shape(
                from.name(),
                IntStream.range(0, from.width())
                        .mapToObj(from::field)
                        .map(field -> new Catalog.Field(
                                field.name(), field.type(), field.size(), field.choices(), Long.MIN_VALUE, false))
                        .toList()));
        converted = new Slots(to);
        List<String> names =
                IntStream.range(0, to.width()).mapToObj(i -> to.field(i).name()).toList();
        positions = IntStream.range(0, from.width())
                .map(i -> names.indexOf(from.field(i).name()))
                .toArray();
    }

    /** Whether the record has a value in a source's replaced field, and none in its successor. A malformed one has none. */
    public boolean mayLoseValue(long from, long end) {
        if (converted.shape().replaced.isEmpty()) return false;
        try {
            convert(from, end);
        } catch (MalformedException _) {
            return false;
        }
        return ReplacedFields.loseValue(converted);
    }

    /**
     * The result is valid until the next call.
     *
     * @throws MalformedException if the new schema cannot hold this record
     */
    public Slots of(long from, long end) {
        if (mayBeRenamed(from, end)) throw new MalformedException("fields may have been renamed");
        convert(from, end);
        if (ReplacedFields.loseValue(converted)) throw new MalformedException("a field has been replaced");
        return converted;
    }

    /**
     * If the new schema both lacks one of the record's fields and has one that the record lacks, that may be a rename, whose value would
     * be dropped in silence. The old schema may have gained fields at its end since the record was packed, so only the record can tell.
     */
    private boolean mayBeRenamed(long from, long end) {
        if (IntStream.of(positions).allMatch(position -> position >= 0)) return false;
        byte[] packed = Memory.read(from, Math.toIntExact(end - from));
        var in = new PackedReader(packed, 0, packed.length);
        int had = 0, shared = 0;
        for (; had < positions.length && in.hasMore(); had++) {
            var _ = in.skipValue(old.shape().type(had));
            if (positions[had] >= 0) shared++;
        }
        return shared < had && shared < converted.shape().width();
    }

    private void convert(long from, long end) {
        old.decodeChecked(from, end);
        converted.clear();
        for (int i = 0; i < positions.length; i++) if (positions[i] >= 0) copy(i, positions[i]);
        Shape shape = converted.shape();
        for (Rename pair : shape.renamed) {
            int slot = shape.slot(pair.successor());
            // An empty run that was written is marked as owned, and so would not count as a default.
            if (ReplacedFields.isDefault(converted, pair.successor())) converted.setNumber(slot, 0);
            Decoding.move(
                    0,
                    0,
                    converted.slots(),
                    shape.slot(pair.dropped()),
                    slot,
                    Shape.slotBytes(shape.field(pair.successor())));
        }
    }

    private void copy(int from, int to) {
        Catalog.Field was = old.shape().field(from);
        Catalog.Field now = converted.shape().field(to);
        int source = old.shape().slot(from);
        int target = converted.shape().slot(to);
        require(was.type() == now.type() && (now.type() != FieldType.FLOATS || was.size() == now.size()), now);
        if (Shape.isRun(now.type())) {
            int length = old.length(source);
            require(length <= Shape.mostRunBytes(now), now);
            converted.setRun(target, Memory.read(old.address(source), length), 0, length);
        } else if (now.type() == FieldType.CHOICE) {
            int choice = now.choices().indexOf(was.choices().get((int) old.number(source)));
            require(choice >= 0, now);
            converted.setNumber(target, choice);
        } else {
            converted.setNumber(target, old.number(source));
        }
    }

    private static void require(boolean fits, Catalog.Field field) {
        if (!fits) throw new MalformedException("field '" + field.name() + "' cannot hold the record's value");
    }
}
