package io.tidetable.client.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.client.RefusedException;
import java.util.function.Consumer;

/** Splits JSON Lines. */
public final class Lines {
    /** Takes one line, without its line feed. */
    public interface Visitor {
        void line(int from, int to);
    }

    private static final byte LINE_FEED = '\n';

    private Lines() {}

    /** Visits each line that is not blank, and hands each refusal on with the line's number in its message. */
    public static void forEach(
            byte[] text, int from, int to, long firstLine, Visitor visitor, Consumer<RefusedException> onRefusal) {
        ByteBuf bytes = Unpooled.wrappedBuffer(text);
        long line = firstLine;
        for (int start = from; start < to; line++) {
            int feed = bytes.indexOf(start, to, LINE_FEED);
            int end = feed < 0 ? to : feed;
            while (start < end && (text[start] == ' ' || text[start] == '\t' || text[start] == '\r')) start++;
            try {
                if (start < end) visitor.line(start, end);
            } catch (RefusedException e) {
                onRefusal.accept(atLine(line, e));
            }
            start = end + 1;
        }
    }

    /** The number of line feeds before that position. */
    public static int count(byte[] text, int to) {
        ByteBuf bytes = Unpooled.wrappedBuffer(text);
        int lines = 0;
        for (int at = 0; at < to && (at = bytes.indexOf(at, to, LINE_FEED)) >= 0; at++) lines++;
        return lines;
    }

    public static RefusedException atLine(long line, RefusedException cause) {
        return RefusedException.invalid("line " + line + ": " + cause.getMessage());
    }
}
