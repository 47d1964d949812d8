package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.load.Target;
import java.nio.charset.StandardCharsets;

/** How a whole row is asked of a node's gateway, and how the reply is told from the next one. */
public enum Dialect {
    RESP {
        @Override
        String request(Target target) {
            String row = target.side().table() + ":" + target.key();
            return "*2\r\n$7\r\nHGETALL\r\n$" + row.length() + "\r\n" + row + "\r\n";
        }

        @Override
        int endOfReply(ByteBuf in, int from) {
            int at = endOfLine(in, from);
            if (at < 0 || in.getByte(from) != '*') return at;
            for (int strings = number(in, from + 1); strings > 0; strings--) {
                int body = endOfLine(in, at);
                if (body < 0) return -1;
                at = body + number(in, at + 1) + 2;
                if (at > in.writerIndex()) return -1;
            }
            return at;
        }

        @Override
        boolean isFreshRow(ByteBuf reply) {
            return reply.getByte(0) == '*' && reply.getByte(1) != '0';
        }
    },

    HTTP {
        @Override
        String request(Target target) {
            return "GET /v1/tables/" + target.side().table() + "/rows/" + target.key()
                    + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
        }

        // The body is one line, and the only one that starts with a brace.
        @Override
        int endOfReply(ByteBuf in, int from) {
            int at = from;
            while (at >= 0 && at < in.writerIndex() && in.getByte(at) != '{') at = endOfLine(in, at);
            return at < 0 ? -1 : endOfLine(in, at);
        }

        @Override
        boolean isFreshRow(ByteBuf reply) {
            String text = reply.toString(StandardCharsets.US_ASCII);
            return text.startsWith("HTTP/1.1 200") && text.contains("\"stale\":false");
        }
    };

    abstract String request(Target target);

    /** The index after the reply that starts at {@code from}, or -1 if not all of it has arrived. */
    abstract int endOfReply(ByteBuf in, int from);

    abstract boolean isFreshRow(ByteBuf reply);

    private static int endOfLine(ByteBuf in, int from) {
        int lineFeed = in.indexOf(from, in.writerIndex(), (byte) '\n');
        return lineFeed < 0 ? -1 : lineFeed + 1;
    }

    private static int number(ByteBuf in, int from) {
        int number = 0;
        for (int at = from; in.getByte(at) != '\r'; at++) number = number * 10 + in.getByte(at) - '0';
        return number;
    }
}
