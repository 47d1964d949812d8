package io.tidetable.testkit;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Changes;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.client.Row;
import io.tidetable.client.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Derived tables and indexes that start from a table's existing rows, while those rows keep changing. */
class ExistingRowsTest {
    /** So that a walk over a few thousand rows takes several epochs. */
    private static final String PADDING = "x".repeat(900);

    private static final Job ACCOUNTS = job -> {
        var moves = job.source("moves");
        var key = moves.key("key");
        var to = moves.string("to");
        Table accounts = job.table("accounts").expireAfter(ofMinutes(10));
        StringField team = accounts.string("team");
        var number = accounts.integer("number");
        // Two rounds write the table, so the first one's changes wait.
        moves.keyBy(key)
                .fold("leave", accounts, (move, row, context) -> {
                    row.set(team, "");
                    context.emit(move);
                })
                .keyBy(key)
                .fold("join", accounts, (move, row, _) -> row.set(team, move, to));
        if (job.intParameter("index", 0) == 1) accounts.index(team).index(number);
        if (job.intParameter("sizes", 0) == 1)
            countTeams(job, accounts.changesWithExistingRows("sizes"), team, "sizes");
        if (job.intParameter("plain", 0) == 1) countTeams(job, accounts.changes(), team, "growth");
    };

    private static void countTeams(JobBuilder job, Changes changes, StringField team, String name) {
        var steps = job.schema(name);
        var key = steps.string("team");
        var step = steps.integer("step");
        Table sizes = job.table(name);
        var size = sizes.integer("size");
        List<StringField> sides = List.of(changes.before(team), changes.after(team));
        changes.flatMap(steps, (change, out) -> {
                    for (StringField side : sides) {
                        if (change.get(side).equals("poison")) throw new IllegalArgumentException("poison");
                        if (change.length(side) == 0) continue;
                        var one = out.blank();
                        one.set(key, change, side);
                        one.set(step, side.equals(sides.getFirst()) ? -1 : 1);
                        out.emit(one);
                    }
                })
                .keyBy(key)
                .fold(name, sizes, (one, row, _) -> {
                    row.add(size, one.get(step));
                    if (row.get(size) == 0) row.delete();
                });
    }

    private static JobTester join(JobTester job, String key, String team) {
        return job.update(Update.of("accounts", key).set("team", team));
    }

    private static Map<String, List<String>> members(JobTester job) {
        Map<String, List<String>> teams = new TreeMap<>();
        job.rows("accounts")
                .forEach((key, row) -> teams.computeIfAbsent(row.getString("team"), _ -> new ArrayList<>())
                        .add(key));
        teams.remove("");
        return teams;
    }

    private static Map<String, Long> counted(JobTester job, String table, String field) {
        Map<String, Long> sizes = new TreeMap<>();
        job.rows(table).forEach((team, row) -> sizes.put(team, row.getLong(field)));
        return sizes;
    }

    private static boolean isFilled(JobTester job, String table) {
        Row sum = job.rows(table).get("all");
        return sum != null && sum.getLong("done") == sum.getLong("of");
    }

    @Test
    void eachRowCountsOnceThoughRowsChangeGoAndExpireDuringTheWalk() {
        var random = new Random(11);
        try (var job = new JobTester(ACCOUNTS)) {
            for (int row = 0; row < 6000; row++) {
                join(job, "a" + row, random.nextInt(20) + PADDING);
                if (row % 1000 == 999)
                    job.advance(ofMinutes(row < 2000 ? 2 : 0)).runEpoch();
            }
            job.deploy(ACCOUNTS, Map.of("index", "1", "sizes", "1"));

            int epochs = 0;
            for (; !isFilled(job, "accounts:fill:sizes") || !isFilled(job, "accounts:fill:by:team"); epochs++) {
                for (int write = 0; write < 100; write++) {
                    String key = "a" + random.nextInt(7000);
                    String team = random.nextInt(20) + PADDING;
                    if (write % 5 == 0) job.update(Update.of("accounts", key).delete());
                    else if (write % 2 == 0) join(job, key, team);
                    else job.send("moves", Map.of("key", key, "to", team));
                }
                job.advance(ofMinutes(epochs == 1 ? 9 : 0)).runEpoch();
                if (epochs == 2) job.deploy(ACCOUNTS, Map.of("plain", "1"));
            }
            // A delete has an expiry reported at once, for which the sweep would take many epochs.
            Set<String> live = job.rows("accounts").keySet();
            for (int row = 0; row < 7000; row++)
                if (!live.contains("a" + row))
                    job.update(Update.of("accounts", "a" + row).delete());
            job.runEpoch();

            Map<String, List<String>> members = members(job);
            Map<String, Long> sizes = new TreeMap<>();
            members.forEach((team, keys) -> sizes.put(team, (long) keys.size()));
            assertThat(epochs).isGreaterThan(4);
            assertThat(job.rows("accounts")).hasSizeBetween(4000, 5500);
            assertThat(counted(job, "sizes", "size").values()).containsExactlyElementsOf(sizes.values());
            assertThat(counted(job, "accounts:index:team", "rows").values()).containsExactlyElementsOf(sizes.values());
            members.forEach((team, keys) ->
                    assertThat(job.keysBy("accounts", "team", team)).isEqualTo(keys));
        }
    }

    @Test
    void theTablesPlainChangesGetNoExistingRowAndNoFlowSuffersFromAnothersFailure() {
        try (var job = new JobTester(ACCOUNTS, Map.of("plain", "1"))) {
            join(job, "ann", "red")
                    .runEpoch()
                    .deploy(ACCOUNTS, Map.of("sizes", "1", "index", "1"))
                    .runEpoch();
            join(job, "bob", "poison").runEpoch();

            assertThat(counted(job, "growth", "size")).isEqualTo(Map.of("red", 1L));
            assertThat(counted(job, "sizes", "size")).isEqualTo(Map.of("red", 1L));
            assertThat(job.keysBy("accounts", "team", "poison")).containsExactly("bob");
            assertThat(job.deadLetters())
                    .extracting(letter -> letter.getString("stage"))
                    .containsExactlyInAnyOrder("(changes of accounts)", "(changes of accounts.sizes)");
        }
    }

    @Test
    void anIndexThatComesBackStartsAnewAndTheOldOneIsFreed() {
        try (var job = new JobTester(ACCOUNTS, Map.of("index", "1"))) {
            join(job, "ann", "red")
                    .update(Update.of("accounts", "ann").set("number", -7))
                    .runEpoch();
            job.deploy(ACCOUNTS, Map.of("index", "0"));
            join(job, "ann", "blue")
                    .runEpoch()
                    .deploy(ACCOUNTS, Map.of("index", "1"))
                    .runEpoch();

            assertThat(job.keysBy("accounts", "team", "red")).isEmpty();
            assertThat(job.keysBy("accounts", "team", "blue")).containsExactly("ann");
            assertThat(job.keysBy("accounts", "number", -7)).containsExactly("ann");
            assertThat(job.rows("replaced:1:accounts:index:team")).isEmpty();
        }
    }

    @Test
    void aFlowThatComesBackToItsOldTableNeedsAFlag() {
        try (var job = new JobTester(ACCOUNTS, Map.of("sizes", "1"))) {
            join(job, "ann", "red").runEpoch();
            job.deploy(ACCOUNTS, Map.of("sizes", "0"), Set.of("writers:sizes", "changes:accounts"));

            assertThatThrownBy(() -> job.deploy(ACCOUNTS, Map.of("sizes", "1")))
                    .hasMessageEndingWith("--drop existing:accounts.sizes");
            job.update(Update.of("sizes", "red").delete()).runEpoch();
            job.deploy(ACCOUNTS, Map.of("sizes", "1"), Set.of("existing:accounts.sizes"))
                    .runEpoch();
            assertThat(counted(job, "sizes", "size")).isEqualTo(Map.of("red", 1L));
        }
    }

    @Test
    void aCrowdedValueIsListedAgainOnlyOnceItHasHadNoRows() {
        try (var job = new JobTester(ACCOUNTS, Map.of("index", "1"))) {
            for (int row = 0; row < 1000; row++) join(job, "a" + row, "red");
            assertThat(job.runEpoch().keysBy("accounts", "team", "red")).hasSize(1000);

            join(job, "ann", "red").runEpoch();
            for (int row = 0; row < 1000; row++) join(job, "a" + row, "");
            join(job.runEpoch(), "bob", "red").runEpoch();
            assertThatThrownBy(() -> job.keysBy("accounts", "team", "red")).hasMessageContaining("more rows");

            join(join(job, "ann", ""), "bob", "").runEpoch();
            assertThat(join(job, "eve", "red").runEpoch().keysBy("accounts", "team", "red"))
                    .containsExactly("eve");
        }
    }

    @Test
    void whatCannotBeIndexedIsRefused() {
        assertThatThrownBy(() -> new JobTester(job -> {
                    Table table = job.table("t");
                    table.index(table.real("score"));
                }))
                .hasMessageContaining("no string, bytes or integer");
        assertThatThrownBy(() -> new JobTester(job -> {
                    Table table = job.table("t");
                    table.index(table.string("text", 1025));
                }))
                .hasMessageContaining("over 1,024 bytes");
        assertThatThrownBy(() -> new JobTester(job -> {
                    Table copy = job.copyOf("theirs", "ours");
                    copy.index(copy.string("email"));
                }))
                .hasMessageContaining("is a copy");
    }
}
