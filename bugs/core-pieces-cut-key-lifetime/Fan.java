import io.tidetable.api.*;

/** Each event makes n records of about 1 kB. */
public final class Fan implements Job {
    @Override
    public void define(JobBuilder job) {
        Source events = job.source("events");
        StringField k = events.key("k");
        IntegerField n = events.integer("n");
        Table inboxes = job.table("inboxes"), counts = job.table("counts");
        IntegerField got = inboxes.integer("got");
        counts.integer("count");
        Schema note = job.schema("note");
        StringField to = note.string("to"), text = note.string("text");
        String padding = "x".repeat(1000);
        events.flatMap(note, (event, out) -> {
            for (int i = 0; i < event.get(n); i++) {
                MutableTuple one = out.blank();
                one.set(to, event, k);
                one.set(text, padding);
                out.emit(one);
            }
        }).keyBy(to).fold("deliver", inboxes, (one, row, context) -> row.add(got, 1));
    }
}
