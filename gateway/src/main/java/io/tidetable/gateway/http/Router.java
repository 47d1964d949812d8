package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tidetable.client.Listing;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.client.Where;
import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Utf8;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a request's method and target. */
final class Router {
    private static final String TABLES = "/v1/tables/";
    private static final String ROWS = "/rows/";
    private static final String HISTORY = "/history";
    private static final Pattern EVENTS = Pattern.compile("/v1/sources/([^/]+)/events");
    private static final Pattern LISTING = Pattern.compile("/v1/tables/[^/]+/rows");
    private static final Pattern ERASURE = Pattern.compile("/v1/erasures/([1-9][0-9]{0,17})");
    private static final Pattern SPARED = Pattern.compile(ERASURE.pattern() + "/spared/([^/]+)");
    private static final Pattern OFFSET = Pattern.compile("[0-9]{1,18}");
    private static final Map<String, Route> READ_ONLY = Map.of(
            "/v1/status", Route.Fixed.STATUS,
            "/v1/tables", Route.Fixed.TABLES,
            "/metrics", Route.Fixed.METRICS,
            "/healthz", Route.Fixed.HEALTH,
            "/readyz", Route.Fixed.READINESS,
            "/", new Route.Page("dashboard.html", "text/html; charset=utf-8"),
            "/dashboard.css", new Route.Page("dashboard.css", "text/css; charset=utf-8"),
            "/dashboard.js", new Route.Page("dashboard.js", "text/javascript; charset=utf-8"));

    /** @param job the one that the query names */
    record Target(Route route, Optional<String> job) {}

    private Router() {}

    /**
     * @param target one character for each byte of the request line
     * @throws Failure or {@link RefusedException}, naming what is wrong
     */
    static Target route(HttpMethod method, String target) {
        Query query = Query.of(target);
        Route route = route(method, target, query);
        Optional<String> job = route.takesJob() ? query.ifGiven("job") : Optional.empty();
        query.refuseUnread();
        return new Target(route, job);
    }

    private static Route route(HttpMethod method, String target, Query query) {
        String path = pathOf(target);
        int endOfTable = path.startsWith(TABLES) ? path.indexOf('/', TABLES.length()) : -1;
        if (endOfTable > 0 && path.startsWith(ROWS, endOfTable)) {
            // The key is all the rest, so its slashes need no escape.
            String table = text(path.substring(TABLES.length(), endOfTable));
            byte[] key = unescape(path.substring(endOfTable + ROWS.length()));
            if (method.equals(HttpMethod.POST)) return new Route.UpdateRow(new RowKey(table, key));
            return only(isGet(method), target, getRow(table, key, path, query));
        }
        if (isListing(path))
            return only(isGet(method), target, listRows(text(path.substring(TABLES.length(), endOfTable)), query));
        if (path.equals("/v1/read")) return only(method.equals(HttpMethod.POST), target, new Route.ReadRows());
        if (path.equals(WatchEndpoint.PATH))
            return only(method.equals(HttpMethod.GET), target, WatchEndpoint.route(query));
        if (path.equals("/v1/erasures")) return only(method.equals(HttpMethod.POST), target, new Route.Erase());
        Matcher erasure = ERASURE.matcher(path);
        if (erasure.matches()) {
            long number = Long.parseLong(erasure.group(1));
            if (method.equals(HttpMethod.POST)) return new Route.ResumeErasure(number);
            return only(isGet(method), target, new Route.GetErasure(number));
        }
        Matcher spared = SPARED.matcher(path);
        if (spared.matches())
            return only(
                    method.equals(HttpMethod.POST),
                    target,
                    new Route.SpareTable(Long.parseLong(spared.group(1)), text(spared.group(2))));
        Matcher output = OutputEndpoint.PATH.matcher(path);
        if (output.matches()) return only(isGet(method), target, OutputEndpoint.route(text(output.group(1)), query));
        Matcher events = EVENTS.matcher(path);
        if (events.matches()) {
            if (!method.equals(HttpMethod.POST)) throw wrongMethod(target);
            return sendEvents(text(events.group(1)), query);
        }
        Route fixed = READ_ONLY.get(path);
        if (fixed == null)
            throw Failure.Kind.NOT_FOUND.because("no such path; a row is at /v1/tables/{table}/rows/{key}");
        return only(isGet(method), target, fixed);
    }

    /** The value of the Allow header, for a target that exists. */
    static String allowed(String target) {
        String path = pathOf(target);
        if (path.equals(WatchEndpoint.PATH)) return "GET";
        if (isListing(path) || OutputEndpoint.PATH.matcher(path).matches()) return "GET, HEAD";
        if (path.startsWith(TABLES) || ERASURE.matcher(path).matches()) return "GET, HEAD, POST";
        return READ_ONLY.containsKey(path) ? "GET, HEAD" : "POST";
    }

    private static Route getRow(String table, byte[] key, String path, Query query) {
        List<String> fields = query.isBare() ? null : query.fields().orElse(null);
        Optional<String> asOf = query.ifGiven("as_of");
        if (asOf.isPresent())
            return new Route.GetPastRow(
                    new RowKey(table, key), Listings.number(asOf.get(), "as_of"), fields == null ? List.of() : fields);
        var selection = new Selection(table, fields);
        int keyBytes = key.length - HISTORY.length();
        return path.endsWith(HISTORY) && keyBytes > 0
                ? new Route.GetHistory(new RowKey(table, Arrays.copyOf(key, keyBytes)), selection, key)
                : new Route.GetRow(new ReadSet().add(selection, key));
    }

    private static boolean isListing(String path) {
        return LISTING.matcher(path).matches();
    }

    private static Route listRows(String table, Query query) {
        var rows = io.tidetable.client.Query.of(table)
                .where(query.all("where").stream().map(Where::parse).toList());
        rows = query.ifGiven("by").map(rows::by).orElse(rows);
        rows = query.get("order").map(rows::orderBy).orElse(rows);
        rows = query.fields().map(rows::fields).orElse(rows);
        return new Route.ListRows(rows.limit(Math.clamp(query.number("limit", rows.limit()), 0, Integer.MAX_VALUE))
                .after(query.number("cursor", Listing.NO_CURSOR)));
    }

    private static Route sendEvents(String source, Query query) {
        String stream = query.get("stream").orElse("");
        String offset = query.get("offset").orElse("");
        if (stream.isEmpty() || !OFFSET.matcher(offset).matches())
            throw Failure.Kind.INVALID.because("events need ?stream=NAME&offset=N, where N counts the stream's earlier"
                    + " events and is 0 for a new stream; they make a resend safe");
        List<String> accepted =
                query.get("accept").map(words -> List.of(words.split(",", -1))).orElse(List.of());
        if (!List.of("late", "leap").containsAll(accepted))
            throw Failure.Kind.INVALID.because("accept takes late, leap or late,leap");
        return new Route.SendEvents(
                source, stream, Long.parseLong(offset), accepted.contains("late"), accepted.contains("leap"));
    }

    private static Route only(boolean allowed, String target, Route route) {
        if (!allowed) throw wrongMethod(target);
        return route;
    }

    private static Failure wrongMethod(String target) {
        return Failure.Kind.METHOD_NOT_ALLOWED.because("this path takes " + allowed(target));
    }

    private static boolean isGet(HttpMethod method) {
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    }

    private static String pathOf(String target) {
        int query = target.indexOf('?');
        return query < 0 ? target : target.substring(0, query);
    }

    static String text(String escaped) {
        for (int i = 0; i < escaped.length(); i++)
            if (escaped.charAt(i) == '%' || escaped.charAt(i) > Byte.MAX_VALUE)
                return Utf8.text(unescape(escaped), "a name in the address");
        return escaped;
    }

    /** Library decoders give text, and replace what is not UTF-8, so that two keys would name one row. */
    private static byte[] unescape(String escaped) {
        byte[] bytes = new byte[escaped.length()];
        int length = 0;
        for (int i = 0; i < escaped.length(); i++) {
            int next = escaped.charAt(i);
            if (next == '%') {
                if (i + 2 >= escaped.length()
                        || !HexFormat.isHexDigit(escaped.charAt(i + 1))
                        || !HexFormat.isHexDigit(escaped.charAt(i + 2)))
                    throw Failure.Kind.INVALID.because("a % in the address needs two hex digits; a % itself is %25");
                next = HexFormat.fromHexDigits(escaped, i + 1, i + 3);
                i += 2;
            }
            bytes[length++] = (byte) next;
        }
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }
}
