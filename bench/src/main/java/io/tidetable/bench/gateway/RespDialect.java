package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.load.Target;
import io.tidetable.client.Credentials;
import io.tidetable.gateway.request.Answer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Reads by HGETALL, and samples by TT.GET, whose reply also names its epoch. */
public record RespDialect(Credentials credentials) implements Dialect {
    /** The lines of a TT.GET's reply: *3, :EPOCH, :STALE, *1, *FIELDS, and then four for each field. */
    private static final int FIRST_FIELD_LINE = 5;

    @Override
    public Optional<String> greeting() {
        return credentials.equals(Credentials.NONE)
                ? Optional.empty()
                : Optional.of("*3\r\n" + bulk("AUTH") + bulk(credentials.account()) + bulk(credentials.secret()));
    }

    @Override
    public String request(Target target, boolean checked) {
        return "*2\r\n" + bulk(checked ? "TT.GET" : "HGETALL")
                + bulk(target.side().table() + ":" + target.key());
    }

    @Override
    public int endOfReply(ByteBuf in, int from) {
        int at = from;
        for (int values = 1; values > 0; values--) {
            int next = Dialect.endOfLine(in, at);
            if (next < 0) return -1;
            if (in.getByte(at) == '*') values += number(in, at + 1);
            else if (in.getByte(at) == '$' && in.getByte(at + 1) != '-') next += number(in, at + 1) + 2;
            if (next > in.writerIndex()) return -1;
            at = next;
        }
        return at;
    }

    @Override
    public Optional<Answer> answer(ByteBuf reply, boolean checked) {
        if (reply.getByte(0) != '*')
            return lines(reply)[0].startsWith("-STALE")
                    ? Optional.of(new Answer(NO_EPOCH, true, true, Map.of()))
                    : Optional.empty();
        if (!checked) return Optional.of(new Answer(NO_EPOCH, false, reply.getByte(1) != '0', Map.of()));
        String[] lines = lines(reply);
        Map<String, String> fields = new HashMap<>();
        for (int i = FIRST_FIELD_LINE; i + 3 < lines.length; i += 4) fields.put(lines[i + 1], lines[i + 3]);
        return Optional.of(
                new Answer(Long.parseLong(lines[1].substring(1)), !lines[2].equals(":0"), !fields.isEmpty(), fields));
    }

    @Override
    public int portOffset() {
        return 2;
    }

    @Override
    public int connections() {
        return 1;
    }

    /** No value of the job's holds a line break. */
    private static String[] lines(ByteBuf reply) {
        return reply.toString(StandardCharsets.UTF_8).lines().toArray(String[]::new);
    }

    private static String bulk(String ascii) {
        return "$" + ascii.length() + "\r\n" + ascii + "\r\n";
    }

    private static int number(ByteBuf in, int from) {
        int number = 0;
        for (int at = from; in.getByte(at) != '\r'; at++) number = number * 10 + in.getByte(at) - '0';
        return number;
    }
}
