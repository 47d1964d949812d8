package io.tidetable.cli.data;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.Lines;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A CSV file's header: the first line that names the source's required fields, under any of the usual separators.
 *
 * @param line its number; lines above it are titles
 * @param fields for each column, the field that it names, or -1
 */
record CsvHeader(int line, char separator, List<String> names, int[] fields) {
    private static final String SEPARATORS = ",;\t|";
    private static final int SEARCHED_LINES = 20;
    /** The parser needs some quote character, and no text has this one. */
    private static final char NO_QUOTE = '\uFFFE';

    /** @throws RefusedException if it lacks a required field, or names one twice */
    static Optional<CsvHeader> find(String start, Schema source, Quotes quotes) {
        List<String> lines = start.lines().limit(SEARCHED_LINES).toList();
        List<CsvHeader> candidates = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++)
            for (char separator : SEPARATORS.toCharArray())
                candidates.add(parse(i + 1, lines.get(i), separator, quotes, source));
        // Of equals, max keeps the first.
        Optional<CsvHeader> best = candidates.stream()
                .max(Comparator.comparingLong(CsvHeader::known))
                .filter(header -> header.known() > 0);
        best.ifPresent(header -> header.check(source));
        return best;
    }

    static CsvReader.CsvReaderBuilder reader(char separator, Quotes quotes) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .quoteCharacter(quotes == Quotes.NONE ? NO_QUOTE : '"')
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    }

    /** Whether cells are set off by spaces, which are then no part of their text. */
    boolean spaced() {
        return names.size() > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" ") || name.isEmpty());
    }

    /**
     * Whether a later row is this header again, as where files were joined. A lone column's could be a value.
     *
     * @throws RefusedException if it has the same names in another order, so that the rows after it would be misread
     */
    boolean isRepeatedBy(long rowLine, List<String> row) {
        if (names.size() < 2 || row.size() != names.size() || !names.contains(row.get(1))) return false;
        List<String> cells = new ArrayList<>(row);
        // After a byte-order mark, the library takes quotes for text.
        cells.set(0, cells.getFirst().replaceFirst("^\uFEFF\"?(.*?)\"?$", "$1"));
        if (cells.equals(names)) return true;
        if (!cells.containsAll(names)) return false;
        throw Lines.atLine(
                rowLine,
                RefusedException.invalid("it is a header with the columns in another order; send such files apart"));
    }

    List<Catalog.Field> missing(Schema source) {
        return IntStream.range(0, source.fields().size())
                .filter(field -> columnsOf(field) == 0)
                .mapToObj(source.fields()::get)
                .toList();
    }

    private long known() {
        return Arrays.stream(fields).filter(field -> field >= 0).count();
    }

    private long columnsOf(int field) {
        return Arrays.stream(fields).filter(named -> named == field).count();
    }

    private void check(Schema source) {
        for (int field = 0; field < source.fields().size(); field++) {
            Catalog.Field wanted = source.fields().get(field);
            long columns = columnsOf(field);
            if (columns > 1 || (columns == 0 && wanted.required()))
                throw Lines.atLine(
                        line,
                        RefusedException.invalid("the header has " + (columns == 0 ? "no column" : columns + " columns")
                                + " for field '" + wanted.name() + "'"));
        }
    }

    private static CsvHeader parse(int line, String text, char separator, Quotes quotes, Schema source) {
        List<String> names;
        try {
            names = text.isEmpty()
                    ? List.of()
                    : reader(separator, quotes)
                            .trimWhitespacesAroundQuotes(true)
                            .ofSingleCsvRecord(text)
                            .getFields();
        } catch (CsvParseException e) {
            names = List.of();
        }
        return new CsvHeader(
                line,
                separator,
                names,
                names.stream().mapToInt(name -> fieldOf(name, source)).toArray());
    }

    /** "Watch MS" and "watchMs" both name watch_ms. */
    private static int fieldOf(String name, Schema source) {
        int exact = source.find(name.strip());
        return exact >= 0
                ? exact
                : source.fields().stream()
                        .map(field -> folded(field.name()))
                        .toList()
                        .indexOf(folded(name));
    }

    private static String folded(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[\\s_-]", "");
    }
}
