package io.tidetable.engine;

import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.time.Duration;

/** A job whose events say what to do to a row. It feeds an ordered and a combining stage, so order and counts both show. */
record ScriptedJob(long expiryMillis) implements Job {
    enum Action {
        ADD,
        TEXT,
        BYTE,
        FLOAT,
        DELETE,
        RENEW,
        LOOK
    }

    static byte[] event(String key, Action action, long number, String text, String next, boolean fails) {
        return Packing.pack(key, action.ordinal(), number, text, next, fails);
    }

    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField key = events.key("key");
        ChoiceField<Action> action = events.choice("action", Action.class);
        IntegerField number = events.integer("number");
        StringField text = events.string("text", 5000);
        StringField next = events.string("next");
        BooleanField fails = events.bool("fails");

        Table items = job.table("items");
        if (expiryMillis > 0) items.expireAfter(Duration.ofMillis(expiryMillis));
        StringField name = items.string("name", 5000);
        IntegerField trail = items.integer("trail");
        BytesField blob = items.bytes("blob", 300);
        FloatsField vector = items.floats("vector", 3);
        Table ordered = job.table("ordered");
        IntegerField orderedTrail = ordered.integer("trail");
        Table combined = job.table("combined");
        IntegerField sum = combined.integer("sum");
        IntegerField folds = combined.integer("folds");
        StringField longest = combined.string("longest", 5000);

        Flow out = events.keyBy(key).fold("act", items, (event, row, context) -> {
            long n = event.get(number);
            switch (event.get(action)) {
                case ADD -> row.set(trail, row.get(trail) * 31 + n);
                case TEXT -> row.set(name, event, text);
                case BYTE -> row.setByte(blob, (int) n, (byte) (row.byteAt(blob, (int) n) + row.length(name) + 1));
                case FLOAT -> row.set(vector, (int) n % 3, row.get(vector, (int) n % 3) + (float) n);
                case DELETE -> row.delete();
                case RENEW -> {
                    row.add(trail, 1);
                    row.delete();
                    row.set(name, event.get(text));
                }
                case LOOK -> {}
            }
            if (row.exists()) context.emit(event);
            if (event.get(fails)) throw new IllegalStateException("told to fail");
        });
        out.keyBy(next)
                .fold(
                        "follow",
                        ordered,
                        (event, row, context) -> row.set(orderedTrail, row.get(orderedTrail) * 31 + event.get(number)));
        out.filter(event -> event.get(number) % 2 == 0)
                .keyBy(next)
                .combine((into, from) -> {
                    into.add(number, from.get(number));
                    if (from.length(text) > into.length(text)) into.set(text, from, text);
                })
                .fold("total", combined, (merged, row, context) -> {
                    row.add(sum, merged.get(number));
                    row.add(folds, 1);
                    row.set(longest, merged, text);
                });
    }
}
