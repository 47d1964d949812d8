package probe;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Output;
import io.tidetable.api.Source;
import io.tidetable.api.Table;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * A book is one stream, with accounts of its own. Its row in {@code books} says how many entries were posted, and so what
 * every one of its accounts must hold in that epoch. outside/ledger.py is the model.
 */
final class Ledger {
    private static final Duration LIFETIME = Duration.ofMillis(2250);

    /** A throw always fires. The other two fire only in a job that was deployed with {@code traps=on}. */
    enum Trap { NONE, THROW, HANG, DICE }

    private final boolean trapped;
    private final Table accounts;
    private final Table books;
    private final Table recent;
    private final IntegerField count;
    private final IntegerField chain;
    private final IntegerField time;
    private final IntegerField streak;
    private final IntegerField posted;
    private final IntegerField recentStreak;
    private final Edition edition;
    private final Bells bells;

    Ledger(JobBuilder job, boolean trapped) {
        this.trapped = trapped;
        accounts = job.table("accounts");
        edition = new Edition(accounts);
        count = accounts.integer("count");
        chain = accounts.integer("chain");
        time = accounts.integer("time");
        streak = accounts.integer("streak");
        books = job.table("books");
        posted = books.integer("posted");
        recent = job.table("recent");
        recent.expireAfter(LIFETIME);
        recentStreak = recent.integer("streak");
        bells = new Bells(job);
    }

    void wire(Source source, String name, Table dice, IntegerField luck) {
        var book = source.key("book");
        var account = source.key("account");
        var line = source.integer("line");
        var trap = source.choice("trap", Trap.class);

        var passed = source.keyBy(account).fold("post_" + name, accounts, (entry, row, context) -> {
            row.add(count, 1);
            row.set(chain, (row.get(chain) * 31 + entry.get(line)) % 1_000_000_007);
            // What `recent` must hold, worked out without expiry.
            boolean lapsed = context.timeMillis() - row.get(time) >= LIFETIME.toMillis();
            row.set(streak, lapsed ? 1 : row.get(streak) + 1);
            row.set(time, context.timeMillis());
            edition.post(row);
            context.emit(entry);
            // Last, so that a throw has writes and an emitted record to take back.
            if (entry.get(trap) == Trap.THROW) {
                throw new IllegalStateException("trap " + entry.get(book) + " " + entry.get(line) + ";");
            }
            while (trapped && entry.get(trap) == Trap.HANG) {
                Thread.interrupted();
                LockSupport.park();
            }
        });
        var numbered = passed.keyBy(book).fold("sum_" + name, books, bells.numbered, (entry, row, context) -> {
            row.add(posted, 1);
            var bell = context.blank();
            bell.set(bells.book, entry, book);
            bell.set(bells.id, entry.get(book) + "@" + row.get(posted));
            bell.set(bells.number, row.get(posted));
            context.emit(bell);
        });
        bells.wire(numbered, name);
        passed.keyBy(account).fold("touch_" + name, recent, (entry, row, context) -> row.add(recentStreak, 1));
        passed.filter(entry -> entry.get(trap) == Trap.DICE).keyBy(account).fold("roll_" + name, dice, (entry, row, context) -> {
            if (trapped) {
                row.set(luck, System.nanoTime());
            }
        });
    }

    /** Call once every source is wired. outside/outputs.py follows it. */
    void announce(Output output) {
        var table = output.string("table");
        var before = output.integer("before");
        var after = output.integer("after");
        var newChain = output.integer("chain");
        for (Table watched : List.of(accounts, recent)) {
            boolean isAccount = watched == accounts;
            Changes changes = watched.changes();
            var was = changes.before(isAccount ? count : recentStreak);
            var is = changes.after(isAccount ? count : recentStreak);
            var chainIs = isAccount ? changes.after(chain) : is;
            changes.sendTo(output, (change, record) -> {
                record.set(output.key(), change, changes.key());
                record.set(table, isAccount ? "accounts" : "recent");
                record.set(before, change.get(was));
                record.set(after, change.get(is));
                record.set(newChain, change.get(chainIs));
            });
        }
    }
}
