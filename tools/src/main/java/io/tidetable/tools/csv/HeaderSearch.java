package io.tidetable.tools.csv;

import io.tidetable.client.Schema;
import io.tidetable.tools.input.ColumnNames;
import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds a CSV file's header: the first line that names the source's required fields or any two, and is no title.
 *
 * <p>A title may name a field, as "User,Ann" does, and a fuller header then follows it. But so does the header of the
 * first of two joined files, whose rows must not be dropped as titles. The shape of the lines tells the two apart.
 */
public final class HeaderSearch {
    private static final int SEARCHED_LINES = 20;

    private final List<String> lines;
    private final Schema source;
    private final Quotes quotes;
    private final List<CsvHeader> naming;

    public HeaderSearch(String start, Schema source, Quotes quotes) {
        this.source = source;
        this.quotes = quotes;
        lines = start.lines().limit(SEARCHED_LINES).toList();
        ColumnNames columns = new ColumnNames(source);
        naming = IntStream.range(0, lines.size())
                .mapToObj(i -> CsvHeader.parse(i + 1, lines.get(i), quotes, columns))
                .filter(line -> line.known() > 0)
                .toList();
    }

    public Optional<CsvHeader> find() {
        return naming.stream()
                .filter(line ->
                        line.known() > 1 || line.missing(source).stream().noneMatch(Catalog.Field::required))
                .findFirst()
                .map(this::pastTitles)
                .or(() -> naming.stream().findFirst());
    }

    private CsvHeader pastTitles(CsvHeader first) {
        CsvHeader fuller = naming.stream()
                .filter(line -> line.line() > first.line() && line.known() > first.known() && !isRowUnder(first, line))
                .findFirst()
                .orElse(null);
        if (fuller == null) return first;
        List<Integer> rows = IntStream.range(first.line() + 1, fuller.line())
                .filter(line -> filled(line, first) > 0
                        && cells(line, first).size() == first.names().size())
                .boxed()
                .toList();
        if (rows.isEmpty()) return pastTitles(fuller);
        if (!mayBeLabel(first)) return first;
        boolean likeLabel = first.names().stream().anyMatch(CsvHeader::isValue)
                || (first.line() > 1 && filled(first.line() - 1, first) == filledNames(first));
        boolean setApart = filled(fuller.line() - 1, fuller) == 0;
        boolean speltOtherwise = !fuller.names().contains(first.names().getFirst());
        if (likeLabel && (setApart || speltOtherwise)) return pastTitles(fuller);
        return likeLabel || setApart ? pastTitles(fuller).withDoubtfulTitles(rows) : first;
    }

    /** Whether that line, though some of its values name fields, has a plain value where the header has a field. */
    private static boolean isRowUnder(CsvHeader header, CsvHeader line) {
        return line.names().size() == header.names().size()
                && line.separator() == header.separator()
                && filledNames(header) == header.names().size()
                && line.known() < line.names().size()
                && IntStream.range(0, line.names().size())
                        .noneMatch(column -> header.fields()[column] >= 0 && line.fields()[column] >= 0);
    }

    private static long filledNames(CsvHeader header) {
        return header.names().stream().filter(name -> !name.isBlank()).count();
    }

    /** A title that names a field has it as its label, with one value at most. */
    private static boolean mayBeLabel(CsvHeader line) {
        return line.known() == 1 && line.fields()[0] >= 0 && filledNames(line) <= 2;
    }

    private long filled(int line, CsvHeader under) {
        return cells(line, under).stream().filter(cell -> !cell.isBlank()).count();
    }

    private List<String> cells(int line, CsvHeader under) {
        return CsvHeader.cells(lines.get(line - 1), under.separator(), quotes);
    }
}
