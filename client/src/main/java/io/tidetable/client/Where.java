package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Condition.Comparison;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A test of one field by its name, for a query or a conditional update. {@link Condition} says how values are compared.
 *
 * @param value as text, which is read by the field's type, as in {@link Values#parse}
 */
public record Where(String field, Comparison comparison, String value) {
    private static final Pattern FORM = Pattern.compile("([^:<>]+)(:|<=|>=|<|>)(.*)", Pattern.DOTALL);

    /** Any text can be ordered, so a mistyped operator or a second test would pass as a part of the bound. */
    private static final Pattern MISTYPED_BOUND = Pattern.compile("^[<>=!:'\"\\p{Pi}\\h\\v]|[\\h\\v]$");

    private static final Pattern SECOND_TEST = Pattern.compile(
            "\\s(and|or)\\s|&&|\\|\\||[\\s,;&|][a-z_][\\w.]*\\s*([<>:=]|!=)",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    /**
     * Reads a test such as {@code banned:true} or {@code score>=150}.
     *
     * @throws RefusedException if the text has another form, or its bound looks like a mistyped operator or a further test
     */
    public static Where parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches())
            throw RefusedException.invalid("where takes FIELD:VALUE, or <, <=, > or >= in place of the colon");
        Comparison comparison = Arrays.stream(Comparison.values())
                .filter(each -> each.symbol().equals(parts.group(2)))
                .findFirst()
                .orElseThrow();
        if (comparison != Comparison.EQUAL) checkBound(text, comparison, parts.group(3));
        return new Where(parts.group(1), comparison, parts.group(3));
    }

    private static void checkBound(String test, Comparison comparison, String bound) {
        if (MISTYPED_BOUND.matcher(bound).find())
            throw RefusedException.invalid("the test '%s' would use the operator %s and the value '%s'."
                            .formatted(test, comparison.symbol(), bound)
                    + " The operators are :, <, <=, > and >=, and the value follows without spaces or quotes");
        if (SECOND_TEST.matcher(bound).find())
            throw RefusedException.invalid("'" + test + "' looks like several tests; give each in a where of its own");
    }

    /** @throws RefusedException if the field is unknown or the value does not fit it */
    public Condition resolve(Schema table) {
        int number = table.field(field);
        Catalog.Field declared = table.fields().get(number);
        PackedWriter packed = new PackedWriter();
        packed.put(declared, Values.parse(declared, value));
        return new Condition(number, comparison, packed.toBytes());
    }

    @Override
    public String toString() {
        return field + comparison.symbol() + value;
    }
}
