package io.tidetable.system.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import tools.jackson.databind.json.JsonMapper;

/** The reading half of a schema registry's API. Schema N is also version N of the subject "a/b", and its GUID ends in N. */
final class StubRegistry implements AutoCloseable {
    static final String USER_INFO = "reader:open-sesame";

    volatile boolean down;

    /** What the paths start with that the account has no right to. */
    volatile String forbidden = "nothing";

    private final List<Map<String, Object>> schemas = new CopyOnWriteArrayList<>();
    private final Map<Integer, String> names = new HashMap<>();
    private final HttpServer server;

    StubRegistry() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Others refer to it by that name, which other versions of it may have too. */
    int registerAs(String name, String type, String text, int... references) {
        int id = register(type, text, references);
        names.put(id, name);
        return id;
    }

    int register(String type, String text, int... references) {
        var referred = IntStream.of(references)
                .mapToObj(id -> Map.of("name", names.getOrDefault(id, "n" + id), "subject", "a/b", "version", id))
                .toList();
        schemas.add(
                type.equals("AVRO")
                        ? Map.of("schema", text, "references", referred)
                        : Map.of("schema", text, "references", referred, "schemaType", type));
        return schemas.size();
    }

    static byte[] framed(int id, byte[] body) {
        return ByteBuffer.allocate(5 + body.length)
                .put((byte) 0)
                .putInt(id)
                .put(body)
                .array();
    }

    /** @param json the value in Avro's JSON encoding */
    static byte[] avro(int id, Schema schema, String json) throws IOException {
        Object value =
                new GenericDatumReader<>(schema).read(null, DecoderFactory.get().jsonDecoder(schema, json));
        var body = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema).write(value, EncoderFactory.get().directBinaryEncoder(body, null));
        return framed(id, body.toByteArray());
    }

    private void serve(HttpExchange call) throws IOException {
        String login = "Basic " + Base64.getEncoder().encodeToString(USER_INFO.getBytes(UTF_8));
        String id = call.getRequestURI()
                .getRawPath()
                .replaceFirst("^/(schemas/ids/|schemas/guids/00000000-0000-0000-0000-|subjects/a%2Fb/versions/)", "");
        if (down) reply(call, 500, Map.of("error_code", 50001));
        else if (!login.equals(call.getRequestHeaders().getFirst("Authorization")))
            reply(call, 401, Map.of("error_code", 401));
        else if (call.getRequestURI().getRawPath().startsWith(forbidden)) reply(call, 403, Map.of("error_code", 40301));
        else if (id.startsWith("/")) reply(call, 404, Map.of("error_code", 404));
        else if (Integer.parseInt(id) < 1 || Integer.parseInt(id) > schemas.size())
            reply(call, 404, Map.of("error_code", 40403));
        else reply(call, 200, schemas.get(Integer.parseInt(id) - 1));
    }

    private static void reply(HttpExchange call, int status, Map<String, ?> json) throws IOException {
        try (call) {
            byte[] body = JsonMapper.shared().writeValueAsBytes(json);
            call.sendResponseHeaders(status, body.length);
            call.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
