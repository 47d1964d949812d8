package io.tidetable.client.json;

import io.tidetable.client.History;
import java.util.Locale;

/** A row's history, as HTTP and the command give it. */
public final class HistoryJson {
    private HistoryJson() {}

    /** Adds the history's properties to the open object. */
    public static JsonText history(JsonText out, History history) {
        out.name("epoch").number(history.epoch());
        out.name("stale").raw(Boolean.toString(history.stale()));
        out.name("complete_after_ms").number(history.completeAfterMillis());
        out.name("changes").raw("[");
        String comma = "";
        for (History.Change change : history.changes()) {
            out.raw(comma + "{").name("epoch").number(change.epoch());
            out.name("time_ms").number(change.timeMillis());
            out.name("cause").string(causeOf(change));
            if (change.account() == null) out.name("account").raw("null");
            else out.name("account").string(change.account());
            out.name("existed").raw(Boolean.toString(change.existed()));
            out.name("exists").raw(Boolean.toString(change.exists()));
            out.name("before").row(change.before());
            out.name("after").row(change.after()).raw("}");
            comma = ",";
        }
        return out.raw("]");
    }

    public static String causeOf(History.Change change) {
        return change.cause().name().toLowerCase(Locale.ROOT);
    }
}
