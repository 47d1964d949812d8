package io.tidetable.simulator.job;

import io.tidetable.api.BooleanField;
import io.tidetable.api.Changes;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Output;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import java.time.Duration;
import java.util.List;

/**
 * What {@link LedgerJob} has in the runs with outputs: every change of its accounts, and of a table whose rows expire, goes to
 * two outputs. One keeps its records for the whole run, and the other so briefly that a slow follower misses some.
 */
public final class Announcements {
    public static final String KEPT = "kept";
    public static final String KEPT_DAYS = "kept_days";
    public static final String BRIEF = "brief";
    public static final Duration LIFETIME = Duration.ofMillis(900);

    /** A row that is missing, where a row is the list of its chain and its count. */
    public static final List<Long> MISSING = List.of();

    /** A record, as a follower gets it. */
    public record Change(
            long epoch,
            long timeMillis,
            boolean ofAccount,
            String key,
            String cause,
            List<Long> before,
            List<Long> after) {
        public static Change of(OutputRecord record) {
            Row fields = record.fields();
            return new Change(
                    record.epoch(),
                    record.timeMillis(),
                    fields.getBoolean("of_account"),
                    record.key(),
                    fields.getString("cause"),
                    row(fields, "before"),
                    row(fields, "after"));
        }

        private static List<Long> row(Row fields, String when) {
            return fields.getBoolean(when)
                    ? List.of(fields.getLong(when + "_chain"), fields.getLong(when + "_count"))
                    : MISSING;
        }
    }

    /** A table whose changes are announced. */
    record Watched(Table table, IntegerField chain, IntegerField count) {}

    private record Side(BooleanField exists, IntegerField chain, IntegerField count) {
        Side(Output output, String when) {
            this(output.bool(when), output.integer(when + "_chain"), output.integer(when + "_count"));
        }

        void copy(Tuple change, Side from, MutableTuple record) {
            record.set(exists, change.get(from.exists));
            record.set(chain, change.get(from.chain));
            record.set(count, change.get(from.count));
        }
    }

    private Announcements() {}

    static void declare(JobBuilder job, KeyedFlow movesByAccount, Watched accounts) {
        Table table = job.table("recently").expireAfter(LIFETIME);
        var recently = new Watched(table, table.integer("chain"), table.integer("count"));
        movesByAccount.fold("recently", table, (_, row, context) -> {
            row.set(recently.chain, context.epoch());
            row.add(recently.count, 1);
        });
        announce(job.output(KEPT, Duration.ofDays(job.intParameter(KEPT_DAYS, 3650))), accounts, recently);
        announce(job.output(BRIEF, Duration.ofSeconds(1)), accounts, recently);
    }

    private static void announce(Output output, Watched accounts, Watched recently) {
        BooleanField ofAccount = output.bool("of_account");
        ChoiceField<Changes.Cause> cause = output.choice("cause", Changes.Cause.class);
        var before = new Side(output, "before");
        var after = new Side(output, "after");
        for (Watched watched : List.of(accounts, recently)) {
            Changes changes = watched.table.changes();
            var old = new Side(changes.existed(), changes.before(watched.chain), changes.before(watched.count));
            var now = new Side(changes.exists(), changes.after(watched.chain), changes.after(watched.count));
            changes.sendTo(output, (change, record) -> {
                record.set(output.key(), change, changes.key());
                record.set(ofAccount, watched.equals(accounts));
                record.set(cause, change.get(changes.cause()));
                before.copy(change, old, record);
                after.copy(change, now, record);
            });
        }
    }
}
