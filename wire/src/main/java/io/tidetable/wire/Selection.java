package io.tidetable.wire;

import io.tidetable.wire.codec.MalformedException;
import java.util.List;

/**
 * Which rows of a table a query wants, and which of their fields.
 *
 * @param where a row must pass all of these
 * @param keyPrefix a row's key must start with these bytes
 * @param deadlines whether each row starts with its {@code Deadlines.FIELD}, as a backup needs
 */
public record Selection(int table, List<Condition> where, byte[] keyPrefix, Projection fields, boolean deadlines) {
    public static final int MOST_CONDITIONS = 32;

    public static Selection allOf(int table, boolean deadlines) {
        return new Selection(table, List.of(), new byte[0], Projection.ALL, deadlines);
    }

    public boolean isFiltered() {
        return !where.isEmpty() || keyPrefix.length > 0;
    }

    /** @throws MalformedException naming what is wrong */
    public void check(Catalog catalog) {
        if (table < 0 || table >= catalog.tables().size())
            throw new MalformedException("unknown table number " + table);
        if (where.size() > MOST_CONDITIONS)
            throw new MalformedException("a query has at most " + MOST_CONDITIONS + " conditions");
        if (keyPrefix.length > Limits.KEY_BYTES)
            throw new MalformedException("a key takes at most " + Limits.KEY_BYTES + " bytes");
        for (Condition condition : where) {
            Catalog.Field field = field(catalog, condition.field());
            if (condition.comparison() != Condition.Comparison.EQUAL) FieldChecks.ordered(field);
            FieldChecks.value(field, condition.value(), 0, condition.value().length);
        }
    }

    /** Call it after {@link #check}. */
    public void checkOrder(Catalog catalog, TopRows.Order order) {
        FieldChecks.ordered(field(catalog, order.field()));
    }

    private Catalog.Field field(Catalog catalog, int number) {
        List<Catalog.Field> all = catalog.tables().get(table).fields();
        if (number < 0 || number >= all.size()) throw new MalformedException("unknown field number " + number);
        return all.get(number);
    }
}
