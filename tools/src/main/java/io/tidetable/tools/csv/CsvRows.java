package io.tidetable.tools.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.tidetable.client.RefusedException;
import io.tidetable.tools.input.CsvCell;
import io.tidetable.tools.input.Input;
import io.tidetable.tools.input.Remarks;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;

/** Cuts a CSV file into rows. A row whose quotes are wrong costs its first line only: reading goes on from the next. */
final class CsvRows {
    interface Visitor {
        /** Returns whether to go on. */
        boolean row(long line, List<CsvCell> cells) throws IOException;
    }

    private static final String MARK = "\uFEFF";
    private static final String OR_AS_TEXT = "; if quotes are plain text in this file, use --quotes none";

    private final CsvHeader header;
    private final CsvOptions options;
    private final Remarks remarks;
    private final CsvLines.Growth growing;
    private final CsvLines lines;
    private long nextLine = 1;

    CsvRows(Reader text, CsvLines.Growth growing, CsvHeader header, CsvOptions options, Remarks remarks) {
        this.header = header;
        this.options = options;
        this.remarks = remarks;
        this.growing = growing;
        lines = new CsvLines(text, growing, options.quotes());
    }

    void forEach(Visitor visitor) throws IOException {
        while (true) {
            try {
                if (visitRest(visitor)) return;
            } catch (Malformed e) {
                lines.rewind(e.lines.subList(1, e.lines.size()));
                remarks.badLine(nextLine++, RefusedException.invalid(e.problem));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
    }

    /** Each part of joined files may start with a byte-order mark, which is no part of its first cell. */
    static String withoutMark(String line) {
        return line.startsWith(MARK) ? line.substring(1) : line;
    }

    /** Returns false if a new parser must go on. */
    private boolean visitRest(Visitor visitor) throws IOException, Malformed {
        Iterator<List<CsvCell>> rows = CsvHeader.reader(header.separator(), options.quotes())
                .trimWhitespacesAroundQuotes(header.spaced())
                .skipEmptyLines(false)
                .build(new CsvCell.Collector(), lines)
                .iterator();
        while (hasNext(rows)) {
            List<CsvCell> cells = rows.next();
            int span = 1;
            for (CsvCell cell : cells) span += lineEnds(cell.text());
            // The parser lets a quote that is never closed take the rest of the file, with its last line end.
            boolean open = span > lines.pending();
            List<String> text = lines.take(open ? lines.pending() : span);
            if (text.getFirst().startsWith(MARK)) {
                // After the mark, the parser has taken quotes for text.
                text.set(0, withoutMark(text.getFirst()));
                lines.rewind(text);
                return false;
            }
            if (open && !areRows(text) && growing.mayFollow()) {
                remarks.heldBack(nextLine);
                return true;
            }
            check(text, open);
            if (!visitor.row(nextLine, cells)) return true;
            nextLine += span;
        }
        if (lines.heldBack()) remarks.heldBack(nextLine);
        return true;
    }

    private boolean hasNext(Iterator<List<CsvCell>> rows) throws Malformed {
        try {
            return rows.hasNext();
        } catch (CsvParseException e) {
            List<String> text = lines.take(lines.pending());
            throw misquoted(text, "a quoted cell does not end at a separator");
        }
    }

    private void check(List<String> text, boolean open) throws Malformed {
        for (String line : text) if (line.length() > Input.LINE_BYTES) throw new Malformed(text, Input.TOO_LONG);
        if (open) throw misquoted(text, "a quote is never closed");
        if (!options.quotesAreStated() && areRows(text))
            throw misquoted(
                    text,
                    "a quote opens here and closes in line " + (nextLine + text.size() - 1)
                            + ", which looks like a row of its own; if they are one row, use --quotes double");
    }

    /** Whether the lines where a quote opens and closes would both be whole rows if it were text. */
    private boolean areRows(List<String> text) {
        return text.size() > 1 && isRow(text.getFirst()) && isRow(text.getLast());
    }

    private boolean isRow(String line) {
        return line.chars().filter(next -> next == header.separator()).count() + 1
                == header.names().size();
    }

    private Malformed misquoted(List<String> text, String problem) {
        boolean escaped = options.quotes() == Quotes.DOUBLE && text.getFirst().contains("\\\"");
        return new Malformed(
                text, problem + (escaped ? "; if \\\" stands for a quote, use --quotes backslash" : OR_AS_TEXT));
    }

    private static int lineEnds(String cell) {
        boolean none = cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0;
        return none ? 0 : (int) (cell + ".").lines().count() - 1;
    }

    private static final class Malformed extends Exception {
        private static final long serialVersionUID = 1;

        final transient List<String> lines;
        final String problem;

        Malformed(List<String> lines, String problem) {
            super(problem, null, false, false);
            this.lines = lines;
            this.problem = problem;
        }
    }
}
