package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.codec.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;

/** Holds {@link RowUpdate#check} against a twin that states each type's valid bytes as a regular expression. */
class RowUpdateTest {
    private static final List<Catalog.Field> FIELDS = Arrays.stream(FieldType.values())
            .map(type -> new Catalog.Field(type.name(), type, 2, List.of("a", "b"), 0, false))
            .toList();
    private static final Catalog CATALOG = new Catalog(1, List.of(new Catalog.Table("t", FIELDS, 0)), List.of());

    @Property(seed = "1", tries = 60_000)
    void passesJustTheUpdatesThatCanBeApplied(
            @ForAll("edits") List<RowUpdate.Edit> edits, @ForAll @IntRange(max = 9) int dice) {
        RowUpdate update = new RowUpdate(0, new byte[1], dice == 0, edits);
        boolean valid = update.delete() == edits.stream().allMatch(edit -> edit.field() < 0)
                && edits.stream().map(RowUpdate.Edit::field).distinct().count() == edits.size()
                && edits.stream().allMatch(RowUpdateTest::isValid);

        assertThat(passes(update)).isEqualTo(valid);
        Statistics.collect(valid);
        Statistics.coverage(cases -> cases.check(true).count(count -> count > 200));
    }

    @Property(seed = "2")
    void needsAKnownTableAndAKeyWithinTheLimit(
            @ForAll @IntRange(min = -1, max = 1) int table,
            @ForAll @IntRange(max = Limits.KEY_BYTES + 1) int keyBytes) {
        assertThat(passes(new RowUpdate(table, new byte[keyBytes], true, List.of())))
                .isEqualTo(table == 0 && keyBytes >= 1 && keyBytes <= Limits.KEY_BYTES);
    }

    @Provide
    Arbitrary<List<RowUpdate.Edit>> edits() {
        Arbitrary<byte[]> values = Arbitraries.of(0, 1, 2, 3, 0x7f, 0x80, 0x81, 0x82, 0xff)
                .map(Integer::byteValue)
                .array(byte[].class)
                .ofMaxSize(9);
        return Combinators.combine(
                        Arbitraries.integers().between(-1 - FIELDS.size(), FIELDS.size()),
                        Arbitraries.of(true, false),
                        values)
                .as(RowUpdate.Edit::new)
                .list()
                .ofMaxSize(2);
    }

    private static boolean passes(RowUpdate update) {
        try {
            update.check(CATALOG);
            return true;
        } catch (MalformedException refused) {
            return false;
        }
    }

    private static boolean isValid(RowUpdate.Edit edit) {
        if (edit.field() < 0) return !edit.add() && isValid(new RowUpdate.Edit(-1 - edit.field(), false, edit.value()));
        if (edit.field() >= FIELDS.size()) return false;
        FieldType type = FIELDS.get(edit.field()).type();
        if (edit.add() && type != FieldType.INTEGER && type != FieldType.DOUBLE) return false;
        String hex = switch (type) {
            case INTEGER -> "([89a-f].)*[0-7].";
            case DOUBLE -> "(..){8}";
            case BOOLEAN -> "0[01]";
            case CHOICE -> varint(0) + "|" + varint(1);
            case STRING, BYTES -> varint(0) + "|" + varint(1) + "..|" + varint(2) + "....";
            case FLOATS -> varint(0) + "|" + varint(2) + "(..){8}";
        };
        return HexFormat.of().formatHex(edit.value()).matches(hex);
    }

    /** A varint may be padded with zeros. */
    private static String varint(int digit) {
        return "(0" + digit + "|8" + digit + "(80)*00)";
    }

    @Test
    void anEncodedUpdateHasTheHashOfItsRow() {
        for (int length : new int[] {1, 127, 128, Limits.KEY_BYTES}) {
            byte[] key = new byte[length];
            assertThat(RowUpdate.rowHash(RowUpdate.CODEC.encode(new RowUpdate(3, key, true, List.of()))))
                    .isEqualTo(RowUpdate.rowHash(3, key))
                    .isNotEqualTo(RowUpdate.rowHash(2, key));
        }
    }
}
