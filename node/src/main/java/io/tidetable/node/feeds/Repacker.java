package io.tidetable.node.feeds;

import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.Varint;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.names.FormerName;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns an upstream's packed records or rows into events of the follower's source, field by field and by name. One thread at a time. */
public final class Repacker {
    private static final String KEY = "key";
    private static final int ABSENT = -1;

    private final List<Catalog.Field> from;
    private final List<Catalog.Field> to;

    /** For each of the source's fields, the upstream's number of it. */
    private final int[] origins;

    /** The follower's replaced names that the upstream has had for longer than any name of their successors. */
    private final List<Replaced> replaced;

    private final int[] starts;
    private final ByteArrayOutputStream event = new ByteArrayOutputStream();

    /** A record has the name alone if it packs more fields than {@code origin}, and no more than {@code successorOrigin}. */
    private record Replaced(FormerName name, int origin, int successorOrigin) {}

    /** @param from the fields of the upstream's output, or of its table */
    public Repacker(Feed feed, List<Catalog.Field> from, Schema source) {
        this.from = from;
        to = source.fields();
        List<String> names = from.stream().map(Catalog.Field::name).toList();
        // The source may have fields that an earlier version declared, with other types than the upstream's.
        Predicate<String> taken = name ->
                feed.fields().contains(name) || (feed.fillsCopy() && (name.equals(KEY) || name.equals(Feeds.EXISTS)));
        origins = to.stream()
                .map(Catalog.Field::name)
                .mapToInt(name -> taken.test(name) ? names.indexOf(name) : ABSENT)
                .toArray();
        // Records from before the upstream had a field's new name have the value under a former one.
        for (Rename pair : source.dropped().renamed()) {
            Catalog.Field former = to.get(pair.dropped());
            int origin = names.indexOf(former.name());
            if (origin != ABSENT
                    && from.get(origin).type() == former.type()
                    && former.choices().containsAll(from.get(origin).choices())) origins[pair.dropped()] = origin;
        }
        replaced = source.dropped().declared().replaced().stream()
                .map(pair -> new Replaced(pair, names.indexOf(pair.name()), firstOrigin(source, pair.successor())))
                .filter(each -> each.origin != ABSENT && each.origin < each.successorOrigin)
                .toList();
        starts = new int[from.size() + 1];
    }

    /** The upstream's first field that gives a value to the source's field of that name. */
    private int firstOrigin(Schema source, String name) {
        int field = source.field(name);
        IntStream former = source.dropped().renamed().stream()
                .filter(pair -> pair.successor() == field)
                .mapToInt(Rename::dropped);
        return IntStream.concat(IntStream.of(field), former)
                .map(each -> origins[each])
                .filter(origin -> origin != ABSENT)
                .min()
                .orElse(ABSENT);
    }

    /**
     * The replaced name that the record has without its successor, if any. The follower must not take such a record. An output's
     * record packs just the fields that the output had when the record was made, so a successor that is 0 is not taken for missing.
     */
    public Optional<FormerName> replacedIn(byte[] record) {
        if (replaced.isEmpty()) return Optional.empty();
        int width = widthOf(record);
        return replaced.stream()
                .filter(each -> each.origin < width && width <= each.successorOrigin)
                .map(Replaced::name)
                .findFirst();
    }

    private int widthOf(byte[] record) {
        var in = new PackedReader(record, 0, record.length);
        int width = 0;
        while (width < from.size() && in.hasMore())
            in.skipValue(from.get(width++).type());
        return width;
    }

    public byte[] ofRecord(byte[] record) {
        return repack(record, null, false);
    }

    /** For a copy: the change that makes the row so. */
    byte[] ofRow(byte[] key, byte[] row) {
        return repack(row, key, true);
    }

    byte[] ofMissingRow(byte[] key) {
        return repack(new byte[0], key, false);
    }

    private byte[] repack(byte[] packed, byte @Nullable [] key, boolean exists) {
        var in = new PackedReader(packed, 0, packed.length);
        for (int field = 0; field < from.size(); field++) {
            if (in.hasMore()) in.skipValue(from.get(field).type());
            starts[field + 1] = in.position();
        }
        event.reset();
        for (int field = 0; field < origins.length; field++) {
            Catalog.Field target = to.get(field);
            int origin = origins[field];
            if (key != null && target.name().equals(KEY)) event.writeBytes(Packed.sized(key));
            else if (key != null && target.name().equals(Feeds.EXISTS)) event.write(exists ? 1 : 0);
            else if (origin != ABSENT && target.type() == FieldType.CHOICE) writeChoice(packed, origin, target);
            else if (origin != ABSENT && starts[origin] < starts[origin + 1])
                event.write(packed, starts[origin], starts[origin + 1] - starts[origin]);
            // Every type's default packs to zeros.
            else event.writeBytes(new byte[target.type() == FieldType.DOUBLE ? Double.BYTES : 1]);
        }
        return event.toByteArray();
    }

    private void writeChoice(byte[] packed, int origin, Catalog.Field target) {
        var in = new PackedReader(packed, starts[origin], starts[origin + 1]);
        int choice = target.choices().indexOf(from.get(origin).choices().get(in.hasMore() ? (int) in.varint() : 0));
        byte[] number = new byte[Varint.varintSize(choice)];
        Packed.putVarint(number, 0, choice);
        event.writeBytes(number);
    }
}
