package io.tidetable.gateway.http;

import io.tidetable.gateway.limits.Listings;
import io.tidetable.gateway.request.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The parameters of a request. A call takes those that it asks for, and any other is refused: it could be a filter, a
 * condition or a misspelt cursor, without which the answer would be wrong.
 */
final class Query {
    private static final Query NONE = new Query(Map.of(), false);

    private final Map<String, List<String>> unread;
    private final List<String> known = new ArrayList<>();
    private final boolean present;

    private Query(Map<String, List<String>> parameters, boolean present) {
        this.unread = parameters;
        this.present = present;
    }

    /** @param target one character for each byte of the request line */
    static Query of(String target) {
        int start = target.indexOf('?');
        if (start < 0) return NONE;
        Map<String, List<String>> parameters = new LinkedHashMap<>();
        for (String pair : target.substring(start + 1).replace('+', ' ').split("&", -1)) {
            if (pair.isEmpty()) continue;
            String[] parts = pair.split("=", 2);
            String name = Router.text(parts[0]);
            parameters
                    .computeIfAbsent(name, _ -> new ArrayList<>(1))
                    .add(parts.length == 2 ? Router.text(parts[1]) : "");
        }
        return new Query(parameters, true);
    }

    /** Whether it is a question mark with no parameter after it. Ask before any {@link #get}. */
    boolean isBare() {
        return present && unread.isEmpty();
    }

    /** Ask once for each parameter that the call takes. */
    Optional<String> get(String name) {
        List<String> values = all(name);
        if (values.size() > 1) throw Failure.Kind.INVALID.because("the query parameter '" + name + "' is given twice");
        return values.isEmpty() ? Optional.empty() : Optional.of(values.getFirst());
    }

    /** The values of a parameter that may be repeated. */
    List<String> all(String name) {
        if (!present) return List.of();
        known.add(name);
        return Objects.requireNonNullElse(unread.remove(name), List.of());
    }

    /** For a parameter that is not named in refusals, since few callers need it. */
    Optional<String> ifGiven(String name) {
        return unread.containsKey(name) ? get(name) : Optional.empty();
    }

    long number(String name, long otherwise) {
        return get(name).map(text -> Listings.number(text, name)).orElse(otherwise);
    }

    /** The names in {@code fields=a,b}. */
    Optional<List<String>> fields() {
        return get("fields").map(names -> List.of(names.split(",", -1)));
    }

    /** A call without parameters refuses even a bare question mark, which may be the end of a key. */
    void refuseUnread() {
        if (!present || (unread.isEmpty() && !known.isEmpty())) return;
        String unknown = unread.keySet().stream()
                .findFirst()
                .map(name -> "unknown query parameter '" + name + "': ")
                .orElse("");
        throw Failure.Kind.INVALID.because(unknown
                + (known.isEmpty()
                        ? "this call takes no query; a ? in a key is written %3F"
                        : "this call takes " + String.join(", ", known)));
    }
}
