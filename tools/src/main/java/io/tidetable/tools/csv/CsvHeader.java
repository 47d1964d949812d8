package io.tidetable.tools.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.Lines;
import io.tidetable.tools.input.ColumnNames;
import io.tidetable.tools.input.CsvCell;
import io.tidetable.wire.Catalog;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A line of a CSV file, read as its header. {@link HeaderSearch} decides which line that is.
 *
 * @param line its number; lines above it are titles
 * @param fields for each column, the field that it names, or -1
 * @param doubtfulTitles the numbers of lines above it that may just as well be rows of another file
 */
public record CsvHeader(int line, char separator, List<String> names, int[] fields, List<Integer> doubtfulTitles) {
    private static final String SEPARATORS = ",;\t|";
    private static final Pattern VALUE = Pattern.compile("^\\s*-?[0-9]|@|://");
    private static final Pattern NUMBER = Pattern.compile("-?[0-9][0-9.]*");
    /** The parser needs some quote character, and no text has this one. */
    private static final char NO_QUOTE = '\uFFFE';

    /** Whether a cell is plainly no column's name: a number, a date or an address. */
    static boolean isValue(String cell) {
        return VALUE.matcher(cell).find();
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

    boolean hasName(String cell) {
        return folded(names.stream()).contains(ColumnNames.folded(cell));
    }

    /** In any order. */
    boolean hasSameNames(List<CsvCell> row) {
        return folded(row.stream().map(CsvCell::text)).equals(folded(names.stream()));
    }

    /** Whether the cell is a number and then the name of a column that the job reads. A word may end in such a name by chance. */
    boolean hasNameAfterNumber(String cell) {
        Matcher number = NUMBER.matcher(cell);
        int column = number.lookingAt() ? names.indexOf(cell.substring(number.end())) : -1;
        return column >= 0 && fields[column] >= 0;
    }

    /** Whether those cells are this header again, after some other text in the first. */
    boolean isRepeatedAtEndOf(List<String> cells) {
        return cells.size() == names.size()
                && cells.getFirst().endsWith(names.getFirst())
                && cells.subList(1, cells.size()).equals(names.subList(1, names.size()));
    }

    CsvHeader withDoubtfulTitles(List<Integer> lines) {
        return new CsvHeader(line, separator, names, fields, lines);
    }

    /** @throws RefusedException if the rows under that later header would be misread under this one */
    void checkSameColumns(long rowLine, List<CsvCell> row, ColumnNames columns) {
        CsvHeader later = of(line, separator, row.stream().map(CsvCell::text).toList(), columns);
        if (Arrays.equals(later.fields, fields) && (spaced() || !later.spaced())) return;
        throw Lines.atLine(
                rowLine,
                RefusedException.invalid("it is a header whose columns are not as in line " + line
                        + "; send such files apart, or remove that line if it is a title"));
    }

    private static List<String> folded(Stream<String> names) {
        return names.map(ColumnNames::folded).sorted().toList();
    }

    List<Catalog.Field> missing(Schema source) {
        return IntStream.range(0, source.fields().size())
                .filter(field ->
                        source.successorOf(field) == field && !source.underAnyName(field, name -> columnsOf(name) > 0))
                .mapToObj(source.fields()::get)
                .toList();
    }

    public boolean hasColumnFor(int field) {
        return columnsOf(field) > 0;
    }

    long known() {
        return Arrays.stream(fields).filter(field -> field >= 0).count();
    }

    private long columnsOf(int field) {
        return Arrays.stream(fields).filter(named -> named == field).count();
    }

    /** @throws RefusedException if it lacks a required field, or names one twice */
    public void check(Schema source) {
        for (int field = 0; field < source.fields().size(); field++) {
            Catalog.Field wanted = source.fields().get(field);
            long columns = columnsOf(field);
            if (columns > 1 || (wanted.required() && !source.underAnyName(field, name -> columnsOf(name) > 0)))
                throw Lines.atLine(
                        line,
                        RefusedException.invalid("the header has " + (columns == 0 ? "no column" : columns + " columns")
                                + " for field '" + wanted.name() + "'"));
        }
    }

    /** Under the separator that makes it name most fields. Of equals, max keeps the first. */
    static CsvHeader parse(int line, String text, Quotes quotes, ColumnNames columns) {
        return SEPARATORS
                .chars()
                .mapToObj(separator -> of(line, (char) separator, cells(text, (char) separator, quotes), columns))
                .max(Comparator.comparingLong(CsvHeader::known))
                .orElseThrow();
    }

    static List<String> cells(String text, char separator, Quotes quotes) {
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
                names.stream().mapToInt(columns::fieldOf).toArray(),
                List.of());
    }
}
