package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tidetable.gateway.request.Failure;
import java.util.List;

/** Refuses a request that asks for something which no call does, since carrying on without it would be a wrong answer. */
final class Demands {
    /** Rows have no entity tags and no dates. */
    private static final List<AsciiString> CONDITIONS =
            List.of(HttpHeaderNames.IF_MATCH, HttpHeaderNames.IF_UNMODIFIED_SINCE);

    /** On a read these only offer to do without the body, so the full answer is right. */
    private static final List<AsciiString> CONDITIONS_OF_WRITES = List.of(
            HttpHeaderNames.IF_NONE_MATCH,
            HttpHeaderNames.IF_MODIFIED_SINCE,
            HttpHeaderNames.IF_RANGE,
            AsciiString.cached("if"));

    private static final List<AsciiString> OTHER_MEANINGS =
            List.of(HttpHeaderNames.CONTENT_RANGE, AsciiString.cached("x-http-method-override"));

    private static final String NO_CONDITIONS = "rows have no entity tags or dates, so this condition cannot be judged";

    private Demands() {}

    /** @throws Failure naming the header */
    static void refuseUnmet(HttpHeaders headers, Route route) {
        refuse(headers, CONDITIONS, NO_CONDITIONS);
        if (route.operation().writes()) {
            refuse(headers, CONDITIONS_OF_WRITES, NO_CONDITIONS);
            refuse(headers, OTHER_MEANINGS, "send a plain POST with the whole body");
        }
        if (!headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity"))
            throw Failure.Kind.INVALID.because("send the body without a Content-Encoding");
    }

    private static void refuse(HttpHeaders headers, List<AsciiString> names, String why) {
        for (AsciiString name : names) {
            if (headers.contains(name))
                throw Failure.Kind.INVALID.because("the header '" + name + "' is not supported: " + why);
        }
    }
}
