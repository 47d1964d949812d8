package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.tidetable.client.ConflictException;
import io.tidetable.client.JobId;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.JsonText;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.push.ServerEvent;
import io.tidetable.gateway.request.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The status and body of an answer.
 *
 * @param laterEvents null unless the body is the first of a stream of events
 * @param epoch null unless it answers a read that may run again
 */
record Response(
        int status,
        CharSequence type,
        byte[] body,
        boolean isFailure,
        @Nullable Supplier<CompletableFuture<ServerEvent>> laterEvents,
        @Nullable Epoch epoch) {
    record Epoch(JobId job, long number) {}

    /** Otherwise nginx holds events back until its buffer is full. */
    private static final AsciiString PROXY_BUFFERING = AsciiString.cached("x-accel-buffering");

    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
    private static final String PAGE_POLICY =
            "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final ResponseHead USUAL_HEAD = head(200, HttpHeaderValues.APPLICATION_JSON);

    private Response(int status, CharSequence type, byte[] body, boolean isFailure) {
        this(status, type, body, isFailure, null, null);
    }

    /** It waits for the first event, so that a failure of that one gets a status of its own. */
    static CompletableFuture<Response> ofEvents(Supplier<CompletableFuture<ServerEvent>> events) {
        return events.get()
                .thenApply(first ->
                        new Response(200, HttpHeaderValues.TEXT_EVENT_STREAM, first.bytes(), false, events, null));
    }

    static Response ok(CharSequence type, byte[] body) {
        return new Response(200, type, body, false);
    }

    /** A JSON object with these properties. */
    static Response json(int status, Consumer<JsonText> properties) {
        return new Response(status, HttpHeaderValues.APPLICATION_JSON, object(properties), false);
    }

    static Response of(Failure failure) {
        byte[] body = object(out -> {
            out.name("error").string(failure.kind().code());
            out.name("message").string(failure.message());
            if (failure.getCause() instanceof ConflictException conflict)
                out.name("next_offset").number(conflict.nextOffset());
        });
        return new Response(failure.kind().status(), HttpHeaderValues.APPLICATION_JSON, body, true);
    }

    /** The same, as the answer to a read of that table at that epoch. */
    Response at(Tidetable asked, String table, long number) {
        var shown = new Epoch(Clients.jobThatAnswered(asked, table).jobId(), number);
        return new Response(status, type, body, isFailure, laterEvents, shown);
    }

    /** The status line, and the headers that follow from this response alone. */
    ResponseHead head() {
        if (laterEvents != null) return head(status, type).add(PROXY_BUFFERING, "no");
        boolean usual = status == 200 && HttpHeaderValues.APPLICATION_JSON.contentEquals(type);
        return (usual ? new ResponseHead(USUAL_HEAD) : head(status, type))
                .add(HttpHeaderNames.CONTENT_LENGTH, Integer.toString(body.length));
    }

    private static ResponseHead head(int status, CharSequence type) {
        ResponseHead head = new ResponseHead(HttpResponseStatus.valueOf(status))
                .add(HttpHeaderNames.CONTENT_TYPE, type)
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        if (!HttpHeaderValues.APPLICATION_JSON.contentEquals(type))
            head.add(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY);
        if (status == Failure.Kind.UNAUTHENTICATED.status())
            head.add(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Tidetable\"");
        return head;
    }

    private static byte[] object(Consumer<JsonText> properties) {
        JsonText out = new JsonText(512).raw("{");
        properties.accept(out);
        return out.raw("}\n").toBytes();
    }
}
