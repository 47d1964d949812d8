package probe;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Schema;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;

/**
 * The nth entry of a book sets a timer of its own, which rings with n a fixed time later. The book's row in {@code rung}
 * counts the rings and adds up their numbers. outside/timers.py is the check.
 */
final class Bells {
    private static final long DELAY_MILLIS = 1750;

    /** What a book emits for each entry. */
    final Schema numbered;

    final StringField book;
    final StringField id;
    final IntegerField number;

    private final Table bells;
    private final StringField ofBook;
    private final IntegerField ofNumber;
    private final Timer due;

    Bells(JobBuilder job) {
        numbered = job.schema("numbered");
        book = numbered.string("book");
        id = numbered.string("id");
        number = numbered.integer("number");
        bells = job.table("bells");
        ofBook = bells.string("book");
        ofNumber = bells.integer("number");
        due = bells.timer("due");
        Table rung = job.table("rung");
        var count = rung.integer("count");
        var numbers = rung.integer("numbers");
        due.onFire("ring", numbered, (timer, row, context) -> {
                    var ring = context.blank();
                    ring.set(book, row, ofBook);
                    ring.set(number, row.get(ofNumber));
                    context.emit(ring);
                    row.delete();
                })
                .keyBy(book)
                .fold("count_rings", rung, (ring, row, context) -> {
                    row.add(count, 1);
                    row.add(numbers, ring.get(number));
                });
    }

    void wire(Flow entries, String name) {
        entries.keyBy(id).fold("wind_" + name, bells, (entry, row, context) -> {
            row.set(ofBook, entry, book);
            row.set(ofNumber, entry.get(number));
            row.setTimer(due, context.timeMillis() + DELAY_MILLIS);
        });
    }
}
