package io.tidetable.tools.csv;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Values;
import io.tidetable.client.json.Lines;
import io.tidetable.tools.input.ColumnNames;
import io.tidetable.tools.input.CsvCell;
import io.tidetable.tools.input.Input;
import io.tidetable.tools.input.LineHashes;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Packs the rows of a CSV file as events. An empty cell counts as a field left out. */
public final class CsvEvents {
    /** A noncharacter that stands for bytes that are not UTF-8, so that their line can be named. */
    private static final String UNDECODABLE = "\uFFFF";

    private static final String POSTGRES_NULL = "\\N";
    private static final Set<String> NULL_MARKERS =
            Set.of(POSTGRES_NULL, "NULL", "null", "NA", "N/A", "n/a", "#N/A", "None", "<NA>", "NaN", "nan", "-");
    private static final List<String> TOTALS = List.of("total", "totals", "total:", "grand total", "subtotal", "sum");

    /** A cell of that column whose text is the name of that field. */
    private record Mention(int column, int field) {}

    /** What rows that are plainly no headers have had as values. */
    private final Set<Mention> usualMentions = new HashSet<>();

    private final Spool spool;
    private final Remarks remarks;
    private final CsvOptions options;
    private final CsvHeader header;
    private final ColumnNames columnNames;

    /** For each column, the replaced name that it has in place of a field's. */
    private final List<Optional<String>> replacedNames;

    private final LineListener listener;
    private final boolean spaced;
    private final EventBatch batch;

    public CsvEvents(
            Spool spool,
            Remarks remarks,
            CsvOptions options,
            CsvHeader header,
            ColumnNames columnNames,
            LineListener listener) {
        this.listener = listener;
        this.spool = spool;
        this.remarks = remarks;
        this.options = options;
        this.header = header;
        this.columnNames = columnNames;
        replacedNames = header.names().stream().map(columnNames::replacedName).toList();
        spaced = header.spaced();
        batch = new EventBatch(spool.source());
    }

    public void read(Input input) throws IOException {
        remarkOnColumns();
        var decoder = StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE);
        new CsvRows(new InputStreamReader(input.text(), decoder), input::mayGrow, header, options, remarks)
                .forEach((line, cells) -> {
                    take(line, cells);
                    return !listener.hasEnough();
                });
        endBatch();
    }

    private void endBatch() throws IOException {
        spool.add(batch);
        batch.clear();
        listener.batchEnded();
    }

    private void remarkOnColumns() {
        for (int column = 0; column < header.fields().length; column++) {
            if (header.fields()[column] >= 0) spool.noteNamed(header.fields()[column]);
            else if (replacedNames.get(column).isEmpty())
                remarks.unknownColumn(column + 1, header.names().get(column));
        }
        for (Catalog.Field field : header.missing(spool.source()))
            if (!spool.isFilledFromKey(field.name()))
                remarks.say("there is no column for '" + field.name() + "', so it has its default");
    }

    private void take(long line, List<CsvCell> cells) throws IOException {
        if (isBlank(cells, 0) || line == header.line()) return;
        if (line <= remarks.takenLines()) {
            boolean repeatsHeader = header.hasName(cells.getFirst().text()) && header.hasSameNames(cells);
            if (line > header.line() && !repeatsHeader) listener.passedOver(line, LineHashes.ofCsv(cells));
        } else if (line < header.line()) leaveOutTitle(line, cells);
        else if (isHeaderToo(line, cells)) leaveOutHeader(line, cells);
        else {
            checkNoHeaderFollows(line, cells);
            add(line, cells);
        }
    }

    /** Where a file without its last line end is joined to another, that one's header goes on in the last row's last cell. */
    private void checkNoHeaderFollows(long line, List<CsvCell> cells) {
        int last = header.fields().length - 1;
        // Rows under a narrower header are bad lines anyway, and a space follows a comma in prose.
        if (cells.size() <= 2 * last || isBlank(cells, last + 1)) return;
        if (!spaced && cells.get(last + 1).text().startsWith(" ")) return;
        List<String> tail =
                cells.subList(last, cells.size()).stream().map(CsvCell::text).toList();
        List<CsvCell> extra = cells.subList(last + 1, cells.size());
        boolean allWords = extra.stream()
                .allMatch(cell -> cell.isBlank() || mayBeName(cell.text().strip()));
        int named = columnNames.fieldsNamedBy(extra) + (header.hasNameAfterNumber(tail.getFirst()) ? 1 : 0);
        if ((named < 2 && !(named == 1 && allWords)) || header.isRepeatedAtEndOf(tail)) return;
        throw Lines.atLine(
                line,
                RefusedException.invalid("it is a header, joined to a row without a line end, and its columns are not"
                        + " as in line " + header.line() + "; send such files apart"));
    }

    /** A row may have names of fields as its values, so one that names several is a header only if it is no likely row. */
    private boolean isHeaderToo(long line, List<CsvCell> cells) {
        int named = columnNames.fieldsNamedBy(cells);
        if (named == 0) return false;
        if (header.hasSameNames(cells)) return true;
        if (named < 2 || 2L * named <= Math.min(header.known(), cells.size()))
            return isHeaderOfOtherColumns(line, cells);

        boolean readsName = false;
        boolean readsMoreThanText = false;
        for (int column = 0; column < Math.min(cells.size(), header.fields().length); column++) {
            int field = header.fields()[column];
            CsvCell cell = cells.get(column);
            if (field < 0 || cell.isBlank()) continue;
            readsName |= columnNames.fieldOf(cell.text()) >= 0 || header.hasName(cell.text());
            readsMoreThanText |= spool.source().fields().get(field).type() != FieldType.STRING;
        }
        if (isEvent(line, cells)) return readsName && !readsMoreThanText;
        return readsName || cells.stream().noneMatch(cell -> CsvHeader.isValue(cell.text()));
    }

    /**
     * For a line that names few fields. If it were skipped as a bad row, the rows under it would be read by the first
     * header. Those under a narrower one are bad lines anyway.
     */
    private boolean isHeaderOfOtherColumns(long line, List<CsvCell> cells) {
        if (cells.size() < header.fields().length) return false;
        Optional<String> ownName = IntStream.range(0, header.fields().length)
                .filter(column -> header.fields()[column] >= 0
                        && header.fields()[column]
                                == columnNames.fieldOf(cells.get(column).text()))
                .mapToObj(column -> cells.get(column).text())
                .findFirst();
        boolean allWords = cells.stream()
                .allMatch(cell -> cell.isBlank() || mayBeName(cell.text().strip()));
        List<Mention> mentions = IntStream.range(0, header.fields().length)
                .mapToObj(column -> new Mention(
                        column, columnNames.fieldOf(cells.get(column).text())))
                .filter(mention -> mention.field >= 0)
                .toList();
        if (ownName.isEmpty() && !allWords) {
            usualMentions.addAll(mentions);
            return false;
        }
        if (ownName.isEmpty() && !mentions.isEmpty() && usualMentions.containsAll(mentions)) return false;
        if (!isEvent(line, cells)) return true;
        if (allWords)
            ownName.ifPresent(name -> remarks.sayOnce(
                    "own name " + name,
                    "line " + line + " has '" + name + "' in that very column, as a header does. It is taken as an"
                            + " event; if it is the header of a joined file, send such files apart."));
        return false;
    }

    private static boolean mayBeName(String cell) {
        return !CsvHeader.isValue(cell)
                && !NULL_MARKERS.contains(cell)
                && cell.chars().anyMatch(Character::isLetter);
    }

    private void leaveOutTitle(long line, List<CsvCell> cells) {
        boolean event = cells.stream().filter(cell -> !cell.isBlank()).count() > 1 && isEvent(line, cells);
        if (event || header.doubtfulTitles().contains((int) line))
            refuse(
                    line,
                    "it looks like a row, but the header is in line " + header.line()
                            + "; put the header first, or if it is a title, leave it out with --skip-bad-lines");
        else remarks.say("ignoring line " + line + ", which is above the header");
    }

    private boolean isEvent(long line, List<CsvCell> cells) {
        try {
            pack(line, cells, new EventBatch(spool.source()));
            return true;
        } catch (RefusedException e) {
            return false;
        }
    }

    private void leaveOutHeader(long line, List<CsvCell> cells) {
        header.checkSameColumns(line, cells, columnNames);
        if (cells.size() > 1) remarks.say("ignoring line " + line + ", which repeats the header");
        else
            refuse(
                    line,
                    "it may be the header again or a value; --skip-bad-lines leaves it out, and JSON Lines can"
                            + " send it as a value");
    }

    private void refuse(long line, String problem) {
        remarks.badLine(line, RefusedException.invalid(problem));
    }

    private void add(long line, List<CsvCell> cells) throws IOException {
        try {
            pack(line, cells, batch);
            listener.event(line, LineHashes.ofCsv(cells), remarks.skipped());
        } catch (RefusedException e) {
            batch.discardEvent();
            listener.passedOver(line, LineHashes.ofCsv(cells));
            remarks.badLine(line, e);
            return;
        }
        if (remarks.judges() && !options.totalsAreEvents()) refuseTotal(line, cells);
        if (batch.sizeBytes() >= Spool.BATCH_BYTES) endBatch();
    }

    private void pack(long line, List<CsvCell> cells, EventBatch into) {
        int columns = header.fields().length;
        if (cells.size() < columns || !isBlank(cells, columns))
            throw RefusedException.invalid("it has " + cells.size() + " cells, and the header has " + columns);
        for (int column = 0; column < columns; column++) {
            int field = header.fields()[column];
            try {
                if (field >= 0) set(line, field, cells.get(column), into);
                else if (replacedNames.get(column).isPresent() && hasValue(cells.get(column)))
                    into.giveReplaced(replacedNames.get(column).get());
            } catch (RefusedException e) {
                into.forgiveIfDropped(field, e);
            }
        }
        into.endEvent();
    }

    private boolean hasValue(CsvCell cell) {
        return !cell.isBlank() && !cell.text().strip().equals(options.nullMarker());
    }

    /** A spreadsheet labels such a row in its first column or its key's. That may also be a real key, so the row is
     * no bad line, which could be skipped. */
    private void refuseTotal(long line, List<CsvCell> cells) {
        for (int column = 0; column < header.fields().length; column++) {
            int field = header.fields()[column];
            boolean label = column == 0
                    || (field >= 0 && spool.source().fields().get(field).required());
            String cell = cells.get(column).text();
            if (label && isTotal(cell.strip()))
                throw Lines.atLine(
                        line,
                        RefusedException.invalid("it has '" + cell + "', as a row of totals does; take the row out, or"
                                + " if it is an event, use --totals-are-events"));
        }
    }

    private static boolean isTotal(String label) {
        for (String total : TOTALS) if (total.equalsIgnoreCase(label)) return true;
        return false;
    }

    private void set(long line, int number, CsvCell cell, EventBatch into) {
        Catalog.Field field = spool.source().readAs(number);
        if (cell.text().contains(UNDECODABLE))
            throw RefusedException.invalid("field '" + field.name() + "' is not UTF-8; name the file's --encoding");
        if (!cell.quoted() && cell.text().indexOf(0) >= 0)
            throw RefusedException.invalid("field '" + field.name()
                    + "' has NUL bytes, as a crash leaves them in a file; if they are text, quote the cell");
        boolean padded = field.type() != FieldType.STRING || (spaced && !cell.quoted());
        String text = padded ? cell.text().strip() : cell.text();
        boolean absent = text.isEmpty() || text.equals(options.nullMarker());
        // Databases quote a text to tell it from their marker. Some writers quote every cell, but no number is such a
        // text.
        if (absent
                && !text.isEmpty()
                && cell.quoted()
                && (field.type() == FieldType.STRING || field.choices().contains(text))) {
            remarks.sayOnce(
                    "quoted marker", "line " + line + " has '" + text + "' in quotes. Such cells are taken as text.");
            absent = false;
        }
        if (!absent) setValue(number, field, text, into);
        else into.setNull(number);
        if (absent && field.type() != FieldType.STRING && !field.required())
            remarks.sayOnce("empty " + field.name(), "empty cells of '" + field.name() + "' have its default");
    }

    private void setValue(int number, Catalog.Field field, String text, EventBatch into) {
        boolean unstated = options.nullMarker().isEmpty();
        if (unstated && text.equals(POSTGRES_NULL))
            throw RefusedException.invalid(
                    "field '" + field.name() + "' is \\N" + nullAdvice(text) + ", and if it is text, any other --null");
        if (field.required() && field.type() == FieldType.STRING && text.endsWith(".0") && text.matches("[0-9]+\\.0"))
            remarks.sayOnce(
                    "point " + field.name(),
                    "field '" + field.name() + "' has '" + text
                            + "'. It is taken as text, and so is another key than the whole number.");
        try {
            into.set(number, Values.parse(field, withPoint(field, text)));
        } catch (RefusedException e) {
            if (unstated && NULL_MARKERS.contains(text))
                throw RefusedException.invalid(e.getMessage() + nullAdvice(text));
            if (field.type() == FieldType.DOUBLE && !options.decimalComma() && text.matches("-?[0-9]+,[0-9]+"))
                throw RefusedException.invalid(e.getMessage() + "; if that is a decimal comma, use --decimal-comma");
            throw e;
        }
    }

    /** Where the comma is the decimal sign, a point sets off thousands, and must not pass for one. */
    private String withPoint(Catalog.Field field, String text) {
        if (!options.decimalComma() || field.type() != FieldType.DOUBLE) return text;
        if (text.contains(".")) throw Values.wrongType(field, "one with a point, under --decimal-comma");
        return text.replace(',', '.');
    }

    private static String nullAdvice(String text) {
        return "; if that means no value, use --null '" + text + "'";
    }

    private static boolean isBlank(List<CsvCell> cells, int fromColumn) {
        for (int column = fromColumn; column < cells.size(); column++)
            if (!cells.get(column).isBlank()) return false;
        return true;
    }
}
