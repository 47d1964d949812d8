package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Condition.Comparison;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A test of one field by its name, for a query or a conditional update. {@link Condition} says how values are compared.
 *
 * @param value as text, which is read by the field's type, as in {@link Values#parse}
 */
public record Where(String field, Comparison comparison, String value) {
    private static final Pattern FORM = Pattern.compile("([^:<>]+)(:|<=|>=|<|>)(.*)", Pattern.DOTALL);
    private static final Pattern LITERAL = Pattern.compile("literal\\((.+)\\)");

    /** Any text is a string's value, so a mistyped operator, a quote or a second test would pass as a part of the value. */
    private static final Pattern MISTYPED = Pattern.compile("^[<>=!:'\"`\\p{Pi}\\h\\v]|[\\h\\v]$");

    private static final Pattern SECOND_TEST = Pattern.compile(
            "\\s(and|or)\\s|&&|\\|\\||[\\s,;&|][a-z_][\\w.]*\\s*([<>:=]|!=)",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    /**
     * Reads a test such as {@code banned:true} or {@code score>=150}. After {@code literal(title):}, any text is the value.
     *
     * @throws RefusedException if the text has another form, or its value looks like a mistyped operator, a quotation or a further test
     */
    public static Where parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches())
            throw RefusedException.invalid("where takes FIELD:VALUE, or <, <=, > or >= in place of the colon");
        Comparison comparison = Arrays.stream(Comparison.values())
                .filter(each -> each.symbol().equals(parts.group(2)))
                .findFirst()
                .orElseThrow();
        Matcher literal = LITERAL.matcher(parts.group(1));
        if (literal.matches()) return new Where(literal.group(1), comparison, parts.group(3));
        var test = new Where(parts.group(1), comparison, parts.group(3));
        Optional<String> doubt = test.doubt();
        if (doubt.isPresent())
            throw RefusedException.invalid("the test '%s' %s. If the value really is '%s', write %s"
                    .formatted(text, doubt.get(), test.value, test));
        return test;
    }

    /** Why its plain text may mean something else than this test, if it may. */
    private Optional<String> doubt() {
        if (MISTYPED.matcher(value).find())
            return Optional.of("looks mistyped: the operators are :, <, <=, > and >=,"
                    + " and the value follows without spaces or quotes");
        if (SECOND_TEST.matcher(value).find())
            return Optional.of("looks like several tests: give each in a where of its own, and a row must pass all."
                    + " For one value or another, ask twice");
        return Optional.empty();
    }

    /** @throws RefusedException if the field is unknown or the value does not fit it */
    public Condition resolve(Schema table) {
        int number = table.field(field);
        Catalog.Field declared = table.fields().get(number);
        PackedWriter packed = new PackedWriter();
        packed.put(declared, Values.parse(declared, value));
        return new Condition(number, comparison, packed.toBytes());
    }

    /** The text that {@link #parse} reads as this test. */
    @Override
    public String toString() {
        return (doubt().isPresent() ? "literal(" + field + ")" : field) + comparison.symbol() + value;
    }
}
