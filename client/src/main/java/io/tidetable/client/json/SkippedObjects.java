package io.tidetable.client.json;

import io.tidetable.client.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Skips values of any type. Of the objects at some paths, it names the members to a listener. Another hears which of some paths are not null. */
final class SkippedObjects {
    private static final Schema NO_FIELDS = new Schema("", 0, List.of());

    static final SkippedObjects UNSEEN = new SkippedObjects(Set.of(), path -> {}, Set.of(), path -> {});

    private final Map<String, MemberNames> entered = new HashMap<>();
    private final Consumer<String> listener;
    private final Set<String> watched;
    private final Consumer<String> values;

    SkippedObjects(Set<String> paths, Consumer<String> listener, Set<String> watched, Consumer<String> values) {
        this.watched = watched;
        this.values = values;
        this.listener = listener;
        for (String path : paths) entered.put(path, new MemberNames(NO_FIELDS, path + "."));
    }

    void skip(PlainJson in, String path) {
        if (watched.contains(path) && !in.isAtNull()) values.accept(path);
        MemberNames names = entered.get(path);
        if (names == null || !in.isAtObject()) {
            in.skipValue();
            return;
        }
        for (boolean more = in.firstMember(); more; more = in.nextMember()) {
            String member = in.member(names).path();
            listener.accept(member);
            skip(in, member);
        }
    }

    void skip(JsonParser in, String path) {
        if (watched.contains(path) && in.currentToken() != JsonToken.VALUE_NULL) values.accept(path);
        if (!entered.containsKey(path) || in.currentToken() != JsonToken.START_OBJECT) {
            in.skipChildren();
            return;
        }
        for (String name; (name = in.nextName()) != null; ) {
            String member = path + "." + name;
            listener.accept(member);
            in.nextToken();
            skip(in, member);
        }
    }
}
