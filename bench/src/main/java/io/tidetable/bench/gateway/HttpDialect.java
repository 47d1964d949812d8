package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.tidetable.bench.Json;
import io.tidetable.bench.load.Target;
import io.tidetable.client.Credentials;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Reads by GET. */
public final class HttpDialect implements Dialect {
    private final String afterPath;

    public HttpDialect(Credentials credentials) {
        byte[] login = (credentials.account() + ":" + credentials.secret()).getBytes(StandardCharsets.UTF_8);
        String authorization = credentials.equals(Credentials.NONE)
                ? ""
                : "Authorization: Basic " + Base64.getEncoder().encodeToString(login) + "\r\n";
        afterPath = " HTTP/1.1\r\nHost: localhost\r\n" + authorization + "\r\n";
    }

    @Override
    public Optional<String> greeting() {
        return Optional.empty();
    }

    @Override
    public String request(Target target, boolean sampled) {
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
    public boolean isFreshRow(ByteBuf reply, boolean sampled) {
        String text = reply.toString(StandardCharsets.ISO_8859_1);
        return text.startsWith("HTTP/1.1 200") && text.contains("\"stale\":false");
    }

    @Override
    public Optional<Sample> sample(ByteBuf reply) {
        String text = reply.toString(StandardCharsets.UTF_8);
        JsonNode body = Json.MAPPER.readTree(text.substring(text.indexOf("\n{")));
        if (!body.has("epoch")) return Optional.empty();
        Map<String, String> fields = new HashMap<>();
        body.path("row")
                .forEachEntry(
                        (name, value) -> fields.put(name, value.isString() ? value.asString() : value.toString()));
        return Optional.of(new Sample(body.path("epoch").asLong(), fields));
    }
}
