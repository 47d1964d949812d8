import io.tidetable.api.*;

/** Counts each user's posts, and delivers a note of 1 kB to each of the post's fans. */
public final class Feeds implements Job {
    @Override
    public void define(JobBuilder job) {
        Source posts = job.source("posts");
        StringField user = posts.key("user");
        IntegerField fans = posts.integer("fans");
        Table users = job.table("users");
        IntegerField posted = users.integer("posts");
        Table inboxes = job.table("inboxes");
        IntegerField received = inboxes.integer("notes");
        Schema notes = job.schema("notes");
        StringField fan = notes.string("fan", 20);
        StringField text = notes.string("text", 1000);
        String filler = "x".repeat(1000);

        posts.keyBy(user)
                .fold("post", users, notes, (post, row, context) -> {
                    row.add(posted, 1);
                    for (int i = 0; i < post.get(fans); i++) {
                        var note = context.blank();
                        note.set(fan, "fan" + i);
                        note.set(text, filler);
                        context.emit(note);
                    }
                })
                .keyBy(fan)
                .fold("deliver", inboxes, (note, row, context) -> row.add(received, 1));
    }
}
