import io.tidetable.api.*;
import java.time.Duration;

/** Pages whose every change is sent to 500 subscribers and to an output. */
public final class Pages implements Job {
    @Override
    public void define(JobBuilder job) {
        Source clicks = job.source("clicks");
        Table carts = job.table("carts");
        IntegerField items = carts.integer("items");
        clicks.keyBy(clicks.key("cart")).fold("fill", carts, (click, row, context) -> row.add(items, 1));

        Table pages = job.table("pages");
        IntegerField edits = pages.integer("edits");
        Table inboxes = job.table("inboxes");
        IntegerField received = inboxes.integer("notes");
        Schema notes = job.schema("notes");
        StringField subscriber = notes.string("subscriber", 20);
        StringField text = notes.string("text", 1000);
        String filler = "x".repeat(1000);
        Changes changes = pages.changes();
        IntegerField newEdits = changes.after(edits);
        changes.flatMap(notes, (change, out) -> {
                    for (int i = 0; i < 500; i++) {
                        var note = out.blank();
                        note.set(subscriber, "s" + i);
                        note.set(text, filler);
                        out.emit(note);
                    }
                })
                .keyBy(subscriber)
                .fold("deliver", inboxes, (note, row, context) -> row.add(received, 1));

        Output log = job.output("edits", Duration.ofSeconds(3));
        IntegerField logged = log.integer("edits");
        changes.sendTo(log, (change, record) -> {
            record.set(log.key(), change, changes.key());
            record.set(logged, change.get(newEdits));
        });
    }
}
