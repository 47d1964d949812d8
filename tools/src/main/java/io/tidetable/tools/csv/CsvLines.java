package io.tidetable.tools.csv;

import io.tidetable.tools.input.Input;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a CSV file to the parser, and keeps each line until it is taken. The parser cannot go on after a malformed
 * row, so a new one must be given the lines that the old one had read ahead.
 */
final class CsvLines extends Reader {
    /** Is asked at the end of the text, if the last row has not ended. */
    interface Growth {
        boolean mayFollow() throws IOException;
    }

    private final Reader in;
    private final Growth growing;
    private final boolean backslashes;
    private final char[] buffer = new char[1 << 16];
    private final ArrayDeque<String> handedOut = new ArrayDeque<>();
    private final ArrayDeque<String> toRepeat = new ArrayDeque<>();
    private int at;
    private int end;
    private String current = "";
    private int column;
    private boolean insideQuotes;
    private boolean heldBack;

    /** @param growing whether a last line without its end is to be held back */
    CsvLines(Reader in, Growth growing, Quotes quotes) {
        this.in = in;
        this.growing = growing;
        backslashes = quotes == Quotes.BACKSLASH;
    }

    /** The number of lines that were handed out and not yet taken. */
    int pending() {
        return handedOut.size();
    }

    /** Removes the oldest lines, and returns them as the file has them, each with a line end. */
    List<String> take(int count) {
        List<String> lines = new ArrayList<>(count);
        while (lines.size() < count) lines.add(handedOut.removeFirst());
        return lines;
    }

    /** Starts again with these lines, in the place of the last that were taken. */
    void rewind(List<String> again) {
        while (!handedOut.isEmpty()) toRepeat.addFirst(handedOut.removeLast());
        again.reversed().forEach(toRepeat::addFirst);
        current = "";
        column = 0;
        insideQuotes = false;
    }

    boolean heldBack() {
        return heldBack;
    }

    @Override
    public int read(char[] into, int from, int length) throws IOException {
        if (column == current.length()) {
            String line = toRepeat.isEmpty() ? nextLine() : toRepeat.removeFirst();
            if (line == null) return -1;
            handedOut.add(line);
            current = backslashes ? withDoubledQuotes(line) : line;
            column = 0;
        }
        int count = Math.min(length, current.length() - column);
        current.getChars(column, column + count, into, from);
        column += count;
        return count;
    }

    @Override
    public void close() {}

    /** Of a line that is too long, only enough is kept to tell that it is. */
    private @Nullable String nextLine() throws IOException {
        String line = "";
        while (fill()) {
            int to = at;
            while (to < end && buffer[to] != '\n' && buffer[to] != '\r') to++;
            boolean ends = to < end;
            String part = new String(buffer, at, (ends ? ++to : to) - at);
            at = to;
            if (line.isEmpty()) line = part;
            else if (ends || line.length() <= Input.LINE_BYTES) line += part;
            if (!ends) continue;
            return buffer[at - 1] == '\r' && fill() && buffer[at] == '\n' ? line + buffer[at++] : line;
        }
        if (line.isEmpty()) return null;
        heldBack = growing.mayFollow();
        return heldBack ? null : line + "\r\n";
    }

    private boolean fill() throws IOException {
        if (at < end) return true;
        // What a writer adds now is the rest of that line, and no line of its own.
        if (heldBack) return false;
        at = 0;
        end = Math.max(in.read(buffer), 0);
        return end > 0;
    }

    /** The parser knows no escapes. Outside quotes, a backslash is text. */
    private String withDoubledQuotes(String line) {
        StringBuilder plain = new StringBuilder();
        for (int i = 0; i < line.length(); i++) {
            char next = line.charAt(i);
            if (insideQuotes && (line.startsWith("\\\"", i) || line.startsWith("\\\\", i)))
                plain.append(line.charAt(++i) == '"' ? "\"\"" : "\\");
            else {
                insideQuotes ^= next == '"';
                plain.append(next);
            }
        }
        return plain.toString();
    }
}
