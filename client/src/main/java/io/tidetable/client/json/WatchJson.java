package io.tidetable.client.json;

import io.tidetable.client.Watch;

/** A watch's event, as HTTP and the command give it. */
public final class WatchJson {
    private WatchJson() {}

    /** Adds the event's properties to the open object. */
    public static JsonText event(JsonText out, Watch.Event event) {
        out.name("epoch").number(event.epoch());
        out.name("stale").raw(Boolean.toString(event.stale()));
        out.name("rows").raw("[");
        String comma = "";
        for (Watch.Change change : event.changes()) {
            byte[] key = change.key().key();
            out.raw(comma + "{").name("table").string(change.key().table());
            out.key(key, 0, key.length).name("row").row(change.row()).raw("}");
            comma = ",";
        }
        return out.raw("]");
    }
}
