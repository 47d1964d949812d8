import io.tidetable.api.*;
import java.time.Duration;

/** Carts that expire 10 s after their last write, and pages whose every change is sent to 500 subscribers. */
public final class Carts implements Job {
    @Override
    public void define(JobBuilder job) {
        Source clicks = job.source("clicks");
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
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
        changes.after(edits);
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
    }
}
