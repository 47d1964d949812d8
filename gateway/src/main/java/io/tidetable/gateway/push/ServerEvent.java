package io.tidetable.gateway.push;

import io.tidetable.client.json.JsonText;
import io.tidetable.gateway.request.Failure;
import java.util.function.Consumer;

/** One event in the form of {@code text/event-stream}. JSON escapes line ends, so users' text cannot end its line. */
@SuppressWarnings("ArrayRecordComponent")
public record ServerEvent(byte[] bytes) {
    /** @param id the gateway's own ASCII text, which a client sends back as {@code Last-Event-ID} */
    public static ServerEvent of(String id, Consumer<JsonText> properties) {
        return with("id: " + id, properties);
    }

    static ServerEvent of(Failure failure) {
        return with(
                "event: failure",
                out -> out.name("error")
                        .string(failure.kind().code())
                        .name("message")
                        .string(failure.message()));
    }

    private static ServerEvent with(String firstLine, Consumer<JsonText> properties) {
        JsonText out = new JsonText(512).raw(firstLine).raw("\ndata: {");
        properties.accept(out);
        return new ServerEvent(out.raw("}\n\n").toBytes());
    }
}
