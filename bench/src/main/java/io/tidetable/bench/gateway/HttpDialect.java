package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.load.Target;
import io.tidetable.client.Credentials;
import io.tidetable.gateway.request.Answer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** Reads by GET, as one client: it sends back the session's token of the newest epoch that it has seen. */
public final class HttpDialect implements Dialect {
    private static final Pattern ANSWER = Pattern.compile("\\{\"epoch\":(\\d+),\"stale\":(true|false),\"row\":(.)");
    private static final Pattern SESSION = Pattern.compile("Tidetable-Session: .*\r\n");
    private static final int ANSWER_BYTES = 64;

    private final String headers;
    private String afterPath;
    private long newestEpoch;

    public HttpDialect(Credentials credentials) {
        byte[] login = (credentials.account() + ":" + credentials.secret()).getBytes(StandardCharsets.UTF_8);
        String authorization = credentials.equals(Credentials.NONE)
                ? ""
                : "Authorization: Basic " + Base64.getEncoder().encodeToString(login) + "\r\n";
        headers = " HTTP/1.1\r\nHost: localhost\r\n" + authorization;
        afterPath = headers + "\r\n";
    }

    @Override
    public Optional<String> greeting() {
        return Optional.empty();
    }

    @Override
    public String request(Target target, boolean checked) {
        return "GET /v1/tables/" + target.side().table() + "/rows/" + target.key() + afterPath;
    }

    /** The body is one line, and the only one that starts with a brace. */
    @Override
    public int endOfReply(ByteBuf in, int from) {
        int at = from;
        while (at >= 0 && at < in.writerIndex() && in.getByte(at) != '{') at = Dialect.endOfLine(in, at);
        return at < 0 ? -1 : Dialect.endOfLine(in, at);
    }

    @Override
    public Optional<Answer> answer(ByteBuf reply, boolean checked) {
        int body = reply.indexOf(0, reply.writerIndex(), (byte) '{');
        Matcher start = ANSWER.matcher(
                reply.toString(body, Math.min(ANSWER_BYTES, reply.writerIndex() - body), StandardCharsets.ISO_8859_1));
        if (!start.lookingAt()) return Optional.empty();
        Map<String, String> fields =
                checked ? fields(reply.toString(body, reply.writerIndex() - body, StandardCharsets.UTF_8)) : Map.of();
        long epoch = Long.parseLong(start.group(1));
        if (epoch > newestEpoch) {
            newestEpoch = epoch;
            Matcher session = SESSION.matcher(reply.toString(0, body, StandardCharsets.ISO_8859_1));
            if (session.find()) afterPath = headers + session.group() + "\r\n";
        }
        return Optional.of(
                new Answer(epoch, start.group(2).equals("true"), start.group(3).equals("{"), fields));
    }

    private static Map<String, String> fields(String body) {
        Map<String, String> fields = new HashMap<>();
        JsonMapper.shared()
                .readTree(body)
                .path("row")
                .forEachEntry(
                        (name, value) -> fields.put(name, value.isString() ? value.asString() : value.toString()));
        return fields;
    }

    @Override
    public int portOffset() {
        return 1;
    }

    /** Enough for a reader of 1x Tidewater whose reads take 10 ms. */
    @Override
    public int connections() {
        return 32;
    }
}
