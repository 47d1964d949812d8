package io.tidetable.simulator.job;

import io.tidetable.api.Context;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The job that the simulator runs. Each row holds a chain, a running hash of all that reached it, so a record that is
 * lost, doubled or out of order shows for good. Each event also leaves a receipt, which names the epoch and the version
 * that took it. Even versions have a field more, and a table whose rows expire.
 */
public final class LedgerJob implements Job {
    /** Keeps chains far from the limit at which an update's addition fails. */
    static final long CHAIN_MASK = (1L << 40) - 1;

    public static final int HANGING_VERSION = 3;

    private final LongSupplier noise;
    private final Extra feature;

    /** @param noise goes into a field that nothing depends on; unless it is constant, the job is not deterministic */
    public LedgerJob(LongSupplier noise, Extra feature) {
        this.feature = feature;
        this.noise = noise;
    }

    public static JobSpec version(int version) {
        return new JobSpec(new byte[0], List.of(new JobSpec.Parameter("version", Integer.toString(version))));
    }

    /** Deploys one of the {@link #version}s. An odd one does not write the table whose rows expire. */
    public static Deployment deployment(JobSpec spec) {
        boolean odd = Integer.parseInt(spec.parameters().getFirst().value()) % 2 == 1;
        return Deployment.of(spec).dropping(odd ? List.of(new Duty(Duty.Kind.WRITERS, "lately")) : List.of());
    }

    /** The simulator never lets an epoch of such a version finish, as if its code were in an endless loop. */
    public static boolean hangs(JobSpec spec) {
        return spec.isLike(version(HANGING_VERSION));
    }

    @Override
    public void define(JobBuilder job) {
        int version = job.intParameter("version", 1);
        Moves moves = new Moves(job.source("moves"));
        Transfers transfers = new Transfers(job.schema("transfers"));
        Accounts accounts = new Accounts(job.table("accounts"), version, moves, transfers);
        Flow sent =
                moves.source.keyBy(moves.account).fold("by_account", accounts.table, transfers.schema, accounts::fold);

        Table targets = job.table("targets");
        IntegerField chain = targets.integer("chain");
        IntegerField count = targets.integer("count");
        accounts.table.rankBy(accounts.chain);
        targets.rankBy(chain);
        sent.keyBy(transfers.target).combine(transfers::merge).fold("by_target", targets, (transfer, row, _) -> {
            row.set(chain, (row.get(chain) * 31 + transfer.get(transfers.value)) & CHAIN_MASK);
            row.add(count, transfer.get(transfers.count));
        });

        IntegerField trail = targets.integer("trail");
        // Scripted scenarios send all their events to one target, which an ordered stage would turn into a hot key.
        Flow modelled = sent.filter(transfer -> Tokens.isText(transfer.get(transfers.id)));
        modelled.keyBy(transfers.target).fold("in_order", targets, (transfer, row, _) -> {
            row.set(trail, (row.get(trail) * 31 + transfer.get(transfers.value)) & CHAIN_MASK);
        });

        Table receipts = job.table("receipts");
        IntegerField times = receipts.integer("times");
        IntegerField epoch = receipts.integer("epoch");
        receipts.rankBy(epoch);
        IntegerField takenBy = receipts.integer("version");
        sent.keyBy(transfers.id).fold("by_id", receipts, (_, row, context) -> {
            row.add(times, 1);
            row.set(epoch, context.epoch());
            row.set(takenBy, version);
        });
        if (version % 2 == 0) countLately(job, moves);
        else if (feature != Extra.NONE)
            job.table("lately"); // So that the next tables have the same numbers in every version.
        if (feature == Extra.OUTPUTS)
            Announcements.declare(
                    job,
                    moves.source.keyBy(moves.account),
                    new Announcements.Watched(accounts.table, accounts.chain, accounts.count));
        if (feature == Extra.WIDE_ROWS) keepProfiles(job, moves, version);
        if (feature != Extra.TIMERS) return;
        Alarms.ringLater(job, moves.source, moves.id);
        Alarms.keepDiaries(job, moves.source, moves.account, moves.at);
    }

    /** The model cannot know batch time, so these rows are only checked against their replays and against other reads. */
    private static void countLately(JobBuilder job, Moves moves) {
        Table lately = job.table("lately").expireAfter(Duration.ofMillis(900));
        IntegerField count = lately.integer("count");
        moves.source.keyBy(moves.target).fold("lately", lately, (_, row, _) -> row.add(count, 1));
    }

    /** Each fold reads all of its row, so a piece that a checkpoint has missed shows in the digest of the next replay. */
    private static void keepProfiles(JobBuilder job, Moves moves, int version) {
        Table profiles = job.table("profiles");
        IntegerField hash = profiles.integer("hash");
        FloatsField vector = profiles.floats("vector", 260);
        StringField note = profiles.string("note");
        if (version % 2 == 0) profiles.integer("extra");
        moves.source.keyBy(moves.target).fold("profile", profiles, (move, row, _) -> {
            long mixed = row.get(hash) + row.get(note).hashCode() + move.get(moves.amount);
            for (int i = 0; i < vector.length(); i++) mixed = (mixed * 31 + (long) row.get(vector, i)) & CHAIN_MASK;
            row.set(hash, mixed);
            row.set(vector, (int) (mixed % vector.length()), (float) (mixed % 1000));
            if (mixed % 7 == 0) row.set(note, Long.toString(mixed).repeat((int) (mixed % 5)));
        });
    }

    private record Moves(
            Source source,
            StringField id,
            StringField account,
            StringField target,
            IntegerField amount,
            IntegerField at) {
        Moves(Source source) {
            this(
                    source,
                    source.key("id"),
                    source.key("account"),
                    source.key("target"),
                    source.integer("amount"),
                    source.integer("at"));
        }
    }

    private record Transfers(
            Schema schema, StringField id, StringField target, IntegerField value, IntegerField count) {
        Transfers(Schema schema) {
            this(
                    schema,
                    schema.string("id"),
                    schema.string("target"),
                    schema.integer("value"),
                    schema.integer("count"));
        }

        void merge(MutableTuple into, Tuple from) {
            into.add(value, from.get(value));
            into.add(count, from.get(count));
        }
    }

    private final class Accounts {
        final Table table;
        final int version;
        final Moves moves;
        final Transfers transfers;
        final IntegerField chain;
        final IntegerField count;
        final IntegerField salt;
        final @Nullable IntegerField extra;

        Accounts(Table table, int version, Moves moves, Transfers transfers) {
            this.table = table;
            this.version = version;
            this.moves = moves;
            this.transfers = transfers;
            chain = table.integer("chain");
            count = table.integer("count");
            salt = table.integer("salt");
            extra = version % 2 == 0 ? table.integer("extra") : null;
        }

        void fold(Tuple move, Row row, Context context) {
            long amount = move.get(moves.amount);
            row.set(chain, (row.get(chain) * 31 + amount * version) & CHAIN_MASK);
            row.add(count, 1);
            row.set(salt, context.timeMillis() + context.random().nextInt(1000) + noise.getAsLong());
            if (extra != null) row.add(extra, amount);
            MutableTuple transfer = context.blank();
            transfer.set(transfers.id, move, moves.id);
            transfer.set(transfers.target, move, moves.target);
            transfer.set(transfers.value, row.get(chain));
            transfer.set(transfers.count, 1);
            context.emit(transfer);
            if (amount == Ledger.CLOSES_ACCOUNT) row.delete();
            if (amount == Ledger.THROWS) throw new Poison();
        }
    }

    private static final class Poison extends RuntimeException {
        Poison() {
            super("poison", null, false, false);
        }
    }
}
