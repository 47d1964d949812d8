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
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A CSV file's header: the first line that names the source's required fields or any two, under any of the usual
 * separators.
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
        ColumnNames columns = new ColumnNames(source);
        List<CsvHeader> candidates = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++)
            if (!CsvRows.withoutMark(lines.get(i)).isBlank())
                candidates.add(parse(i + 1, lines.get(i), quotes, columns));
        Optional<CsvHeader> header = IntStream.range(0, candidates.size())
                // A title may name a field, but it has no rows: a fuller header follows at once.
                .filter(i -> i + 1 == candidates.size()
                        || candidates.get(i + 1).known() <= candidates.get(i).known())
                .mapToObj(candidates::get)
                .filter(line -> line.known() > 1
                        || (line.known() == 1 && line.missing(source).stream().noneMatch(Catalog.Field::required)))
                .findFirst()
                .or(() -> candidates.stream().filter(line -> line.known() > 0).findFirst());
        header.ifPresent(found -> found.check(source));
        return header;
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
     * Whether a later row is a header too, as where files were joined. A single cell that names a field may well be a
     * value, so most cells must, or else the row must have this header's very names.
     */
    boolean isHeaderToo(List<CsvCell> row, ColumnNames columns) {
        BitSet named = new BitSet();
        for (CsvCell cell : row) {
            int field = columns.fieldOf(cell.text());
            if (field >= 0) named.set(field);
        }
        int count = named.cardinality();
        if (count == 0) return false;
        return (count > 1 && 2L * count > Math.min(known(), row.size()))
                || folded(row.stream().map(CsvCell::text)).equals(folded(names.stream()));
    }

    /** @throws RefusedException if the rows under that later header would be misread under this one */
    void checkSameColumns(long rowLine, List<CsvCell> row, ColumnNames columns) {
        CsvHeader later = of(line, separator, row.stream().map(CsvCell::text).toList(), columns);
        if (Arrays.equals(later.fields, fields) && (spaced() || !later.spaced())) return;
        throw Lines.atLine(
                rowLine,
                RefusedException.invalid(
                        "it is a header whose columns are not as in line " + line + "; send such files apart"));
    }

    private static List<String> folded(Stream<String> names) {
        return names.map(ColumnNames::folded).sorted().toList();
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

    /** Under the separator that makes it name most fields. Of equals, max keeps the first. */
    private static CsvHeader parse(int line, String text, Quotes quotes, ColumnNames columns) {
        return SEPARATORS
                .chars()
                .mapToObj(separator -> of(line, (char) separator, cells(text, (char) separator, quotes), columns))
                .max(Comparator.comparingLong(CsvHeader::known))
                .orElseThrow();
    }

    private static List<String> cells(String text, char separator, Quotes quotes) {
        try {
            return reader(separator, quotes)
                    .trimWhitespacesAroundQuotes(true)
                    .ofSingleCsvRecord(CsvRows.withoutMark(text))
                    .getFields();
        } catch (CsvParseException e) {
            return List.of();
        }
    }

    private static CsvHeader of(int line, char separator, List<String> names, ColumnNames columns) {
        return new CsvHeader(
                line,
                separator,
                names,
                names.stream().mapToInt(columns::fieldOf).toArray());
    }
}
