package io.tidetable.client.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.client.RefusedException;

/** Splits JSON Lines. */
public final class Lines {
    /** Takes one line, without its line feed. */
    public interface Visitor {
        void line(int from, int to);
    }

    private static final byte LINE_FEED = '\n';

    private Lines() {}

    /** Takes the refusal of a line, which is counted from 0. */
    public interface Refusals {
        void refused(int line, RefusedException cause);
    }

    /** Visits each line that is not blank, and returns the number of lines. */
    public static int forEach(byte[] text, int from, int to, Visitor visitor, Refusals refusals) {
        ByteBuf bytes = Unpooled.wrappedBuffer(text);
        int line = 0;
        for (int start = from; start < to; line++) {
            int feed = bytes.indexOf(start, to, LINE_FEED);
            int end = feed < 0 ? to : feed;
            while (start < end && (text[start] == ' ' || text[start] == '\t' || text[start] == '\r')) start++;
            try {
                if (start < end) visitor.line(start, end);
            } catch (RefusedException e) {
                refusals.refused(line, e);
            }
            start = end + 1;
        }
        return line;
    }

    public static RefusedException atLine(long line, RefusedException cause) {
        return RefusedException.invalid("line " + line + ": " + cause.getMessage());
    }
}
