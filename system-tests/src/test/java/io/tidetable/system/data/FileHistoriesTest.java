package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to a log between two runs, {@code ingest} applies each event once, or refuses and applies nothing. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class FileHistoriesTest extends LedgerCluster {
    private static final int STEPS = 12;

    private enum Change {
        NONE,
        CUT_START,
        CUT_END,
        EDIT,
        EDIT_END_AND_SHIFT,
        JOIN,
        RENAME,
        ROTATE
    }

    private final List<String> users = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();
    private final List<Change> history = new ArrayList<>();
    private Random dice;
    private String prefix;
    private Path log;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void eachEventIsAppliedOnce(int seed) throws IOException {
        dice = new Random(seed);
        prefix = "seed" + seed + "-";
        log = file("");
        String stream = "";
        for (int step = 0; step < STEPS; step++) {
            Change change = lines.isEmpty() ? Change.NONE : Change.values()[dice.nextInt(Change.values().length)];
            history.add(change);
            make(change);
            int committed = users.size();
            List<String> added = newEvents();
            lines.addAll(added);
            Run run = run("ingest", Files.writeString(log, String.join("", lines)));
            if (change == Change.NONE || change == Change.ROTATE) run.json();
            if (run.exitCode() != 0) run = run("ingest", log, "--same-as", stream);
            if (run.exitCode() == 0) stream = run.json().get("stream").asString();
            else {
                assertJustTheFirstAreApplied(committed);
                run("ingest", file(String.join("", added))).json();
                lines.clear();
            }
            assertJustTheFirstAreApplied(users.size());
        }
    }

    private void make(Change change) throws IOException {
        switch (change) {
            case NONE -> {}
            case CUT_START -> lines.subList(0, dice.nextInt(1, lines.size())).clear();
            case CUT_END ->
                lines.subList(lines.size() - dice.nextInt(1, 3), lines.size()).clear();
            case EDIT -> edit(dice.nextInt(lines.size()));
            case EDIT_END_AND_SHIFT -> {
                edit(lines.size() - 1);
                lines.add(dice.nextInt(lines.size()), "\n\n");
            }
            case JOIN -> {
                List<String> other = newEvents();
                run("ingest", file(String.join("", other))).json();
                lines.addAll(other);
            }
            case RENAME -> log = file("");
            case ROTATE -> lines.clear();
        }
    }

    private void edit(int line) {
        lines.set(line, lines.get(line).replace(": 1}", ": 2}"));
    }

    /** Each event has a user of its own. */
    private List<String> newEvents() {
        List<String> events = new ArrayList<>();
        for (int count = dice.nextInt(3, 7); count > 0; count--) {
            users.add(prefix + users.size());
            events.add(payment(users.getLast(), 1));
        }
        return events;
    }

    private void assertJustTheFirstAreApplied(int count) {
        var rows = run(Stream.concat(Stream.of("get", "--sync", "totals"), users.stream())
                        .toArray())
                .json()
                .get("rows");
        for (int user = 0; user < users.size(); user++)
            assertThat(rows.get(user).path("sum").asInt(0))
                    .as("%s after %s", users.get(user), history)
                    .isEqualTo(user < count ? 1 : 0);
    }
}
