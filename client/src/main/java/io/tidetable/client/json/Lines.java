package io.tidetable.client.json;

import io.tidetable.client.RefusedException;
import java.util.function.Consumer;

/** Splits JSON Lines. */
public final class Lines {
    /** Takes one line, without its line feed. */
    public interface Visitor {
        void line(int from, int to);
    }

    private Lines() {}

    /** Visits each line that is not blank, and hands each refusal on with the line's number in its message. */
    public static void forEach(
            byte[] text, int from, int to, long firstLine, Visitor visitor, Consumer<RefusedException> onRefusal) {
        long line = firstLine;
        for (int start = from; start < to; line++) {
            int end = start;
            while (end < to && text[end] != '\n') end++;
            while (start < end && (text[start] == ' ' || text[start] == '\t' || text[start] == '\r')) start++;
            try {
                if (start < end) visitor.line(start, end);
            } catch (RefusedException e) {
                onRefusal.accept(atLine(line, e));
            }
            start = end + 1;
        }
    }

    public static RefusedException atLine(long line, RefusedException cause) {
        return RefusedException.invalid("line " + line + ": " + cause.getMessage());
    }
}
