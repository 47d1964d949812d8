package io.tidetable.cli.data;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.Erasure;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "erase",
        description =
                "Erases keys from rows, dead letters, logs, lineage and checkpoints, and returns once no node's files hold what it has deleted. All stored rows are written anew, so give many keys at once.",
        footer = "%nExample: tidetable erase viewers,sessions alice bob --dir D")
public final class EraseCommand extends OneJobCommand {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int KEYS_IN_REMARK = 20;
    private static final int POLLS_BETWEEN_REMARKS = 20;

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "TABLES",
            description = "Those whose rows have these keys, separated by commas.")
    private String tables = "";

    @Parameters(index = "1..*", paramLabel = "KEY")
    private List<String> keys = new ArrayList<>();

    @Option(names = "--keys", paramLabel = "FILE", description = "More keys, one on each line.")
    private @Nullable Path keysFile;

    @Option(names = "--no-wait", description = "Return once the rows are deleted. The cluster goes on by itself.")
    private boolean noWait;

    @Option(
            names = "--resume",
            paramLabel = "NUMBER",
            description =
                    "Wait for an erasure that has begun. If it needs its keys again, give the same tables and keys too."
                            + " If it has found them in a further table, give that table and the keys to erase them there.")
    private @Nullable Long resumed;

    @Option(
            names = "--spare",
            paramLabel = "TABLE",
            split = ",",
            description = "With --resume: let the erasure end although it has found the keys in this further table.")
    private List<String> spared = new ArrayList<>();

    @Override
    public void run(Tidetable client) throws IOException {
        Optional<KeysFile> file = keysFile == null ? Optional.empty() : Optional.of(KeysFile.read(keysFile));
        file.ifPresent(listed -> keys.addAll(listed.keys()));
        List<RowKey> rows = resumed != null && tables.isEmpty() && keysFile == null ? List.of() : rows();
        if (resumed == null && !spared.isEmpty()) throw new IllegalArgumentException("--spare needs --resume");
        ObjectNode json = JsonObjects.object();
        if (resumed == null) file.ifPresent(listed -> check(listed, client, json));
        long number = resumed != null ? resumed : begin(client, rows, json);
        for (String table : spared) client.spareInErasure(number, table);
        Erasure.Progress progress = noWait ? look(client, number, rows) : awaitGone(client, number, rows);
        json.put("erasure", number).put("gone", progress.gone()).put("partitions_left", progress.partitions());
        progress.nodes().forEach(json.putArray("nodes_left")::add);
        progress.waitsFor().forEach(json.putArray("waits_for")::add);
        json.put("needs_keys", progress.needsKeys());
        progress.undecided().forEach(json.putArray("undecided")::add);
        report(
                progress.gone()
                        ? "erasure " + number + " is done: what it deleted is gone from every node's files"
                        : waits(number, progress),
                json);
    }

    private long begin(Tidetable client, List<RowKey> rows, ObjectNode json) {
        Erasure erasure = client.erase(rows);
        remark("deleted %d rows and %d dead letters; if this is interrupted, wait again with --resume %d"
                .formatted(erasure.rows(), erasure.deadLetters(), erasure.number()));
        if (!erasure.keptIn().isEmpty())
            remark("the keys stay in tables that were not named: " + String.join(", ", erasure.keptIn()));
        if (!erasure.keptLetters().isEmpty())
            remark(
                    "these dead letters hold a key's bytes but may be someone else's, so they stay. To erase them too, give them as"
                            + " keys of the table dead_letters: "
                            + Printable.printable(some(erasure.keptLetters())));
        remark(
                "it has not searched the keys and fields of other rows, nor backups, exports, Kafka or retired nodes' disks");
        if (!noWait && !erasure.waitsFor().isEmpty()) remark(waitsFor(erasure.number(), erasure.waitsFor()));
        json.put("rows", erasure.rows()).put("dead_letters", erasure.deadLetters());
        erasure.keptIn().forEach(json.putArray("kept_in")::add);
        erasure.keptLetters().forEach(json.putArray("kept_letters")::add);
        return erasure.number();
    }

    private static String some(List<String> keys) {
        int more = keys.size() - KEYS_IN_REMARK;
        return more <= 0
                ? String.join(", ", keys)
                : String.join(", ", keys.subList(0, KEYS_IN_REMARK)) + " and " + more + " more, which --json lists";
    }

    private void check(KeysFile file, Tidetable client, ObjectNode json) {
        List<String> unmatched = file.unmatched(client.session(), tableNames());
        unmatched.forEach(json.putArray("keys_without_rows")::add);
        if (!unmatched.isEmpty())
            remark("no row has these keys of " + file.file() + ": " + Printable.printable(some(unmatched)));
    }

    private List<RowKey> rows() {
        if (tables.isEmpty() || keys.isEmpty())
            throw new IllegalArgumentException("name the tables, and at least one key");
        List<RowKey> rows = new ArrayList<>();
        for (String table : tableNames()) keys.forEach(key -> rows.add(RowKey.of(table, key)));
        return rows;
    }

    private List<String> tableNames() {
        return List.of(tables.split(",", -1));
    }

    private static Erasure.Progress look(Tidetable client, long number, List<RowKey> rows) {
        Erasure.Progress progress = client.erasure(number);
        if ((!progress.needsKeys() && progress.undecided().isEmpty()) || rows.isEmpty()) return progress;
        client.resumeErasure(number, rows);
        return client.erasure(number);
    }

    private Erasure.Progress awaitGone(Tidetable client, long number, List<RowKey> rows) {
        for (int polls = 1; ; polls++) {
            String state;
            try {
                Erasure.Progress progress = look(client, number, polls % POLLS_BETWEEN_REMARKS == 1 ? rows : List.of());
                if (progress.gone()) return progress;
                state = waits(number, progress);
                if ((progress.needsKeys() && rows.isEmpty())
                        || !progress.undecided().isEmpty()) throw new IllegalArgumentException(state);
            } catch (RefusedException e) {
                if (e.reason() != Refusal.UNAVAILABLE && e.reason() != Refusal.BUSY) throw e;
                state = "the cluster does not answer just now: " + e.getMessage();
            }
            if (polls % POLLS_BETWEEN_REMARKS == 0) remark(state);
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private static String waitsFor(long number, List<String> holders) {
        return "erasure " + number + " waits for " + Printable.printable(String.join("; and for ", holders));
    }

    private static String waits(long number, Erasure.Progress progress) {
        if (!progress.undecided().isEmpty())
            return ("erasure %1$d has found the keys in tables that were not named: %2$s. To erase them there, run: erase %2$s KEYS"
                            + " --resume %1$d. If they mean something else there, run: erase --resume %1$d --spare %2$s")
                    .formatted(number, String.join(",", progress.undecided()));
        if (progress.needsKeys())
            return waitsFor(number, progress.waitsFor())
                    + ". The cluster no longer has its keys, so run: erase TABLES KEYS --resume " + number;
        if (!progress.waitsFor().isEmpty()) return waitsFor(number, progress.waitsFor());
        return "erasure " + number + " waits for "
                + (progress.partitions() > 0
                        ? "new checkpoints of " + progress.partitions() + " partitions"
                        : Printable.printable(String.join(", ", progress.nodes()))
                                + " to remove older files; a node that is down does so when it returns");
    }
}
