package io.tidetable.node.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RepackerTest {
    private static final Catalog.Field KEY = field("key", FieldType.STRING);
    private static final Catalog.Field EXISTS = field(Feeds.EXISTS, FieldType.BOOLEAN);
    private static final Catalog.Field SCORE = field("score", FieldType.DOUBLE);
    private static final Catalog.Field CENTS = field("cents", FieldType.INTEGER);
    private static final Catalog.Field DOLLARS = field("dollars", FieldType.INTEGER);
    private static final Schema TABLE = new Schema(
            "t", 1, List.of(field("dropped", FieldType.STRING), field("kind", FieldType.CHOICE, "a", "b"), SCORE));
    private static final Schema SOURCE = new Schema(
            "s",
            1,
            List.of(
                    KEY,
                    EXISTS,
                    SCORE,
                    field("dropped", FieldType.INTEGER),
                    field("kind", FieldType.CHOICE, "c", "b", "a")));

    private final Repacker repacker =
            new Repacker(new Feed("t", "copy", List.of("kind", "score"), 1), TABLE.fields(), SOURCE);
    private final byte[] key = {'k'};

    @Test
    void fieldsAndChoicesGoByName() {
        byte[] row = Row.of(TABLE, List.of("text", "a", 1.5)).packed();
        assertThat(new Row(SOURCE, repacker.ofRow(key, row)).values()).containsExactly("k", true, 1.5, 0L, "a");
    }

    @Test
    void aFieldThatTheRowLacksHasTheUpstreamsDefault() {
        assertThat(new Row(SOURCE, repacker.ofRow(key, new byte[0])).values()).containsExactly("k", true, 0.0, 0L, "a");
        assertThat(new Row(SOURCE, repacker.ofMissingRow(key)).getBoolean(Feeds.EXISTS))
                .isFalse();
    }

    @Test
    void aFormerNameIsTakenToo() {
        var output = new Schema("o", 0, List.of(field("cents", FieldType.INTEGER), field("amount", FieldType.INTEGER)));
        var follower = output.with(new Schema.Dropped(
                Set.of("cents"), List.of(), List.of(), SourceNames.NONE, List.of(new Rename(0, 1)), List.of()));
        var renaming = new Repacker(new Feed("o", "", List.of("amount"), 1), output.fields(), follower);
        byte[] fromBeforeAmount = Row.of(output, List.of(5L)).packed();
        assertThat(new Row(follower, renaming.ofRecord(fromBeforeAmount)).values())
                .containsExactly(5L, 0L);
    }

    @Test
    void onlyARecordFromBetweenAReplacedFieldAndItsSuccessorIsRefused() {
        var output = new Schema("o", 0, List.of(KEY, CENTS, DOLLARS));
        var pair = new FormerName("cents", FormerName.Fate.REPLACED, "dollars");
        // This follower has never declared the replaced field.
        var follower = new Schema("o", 0, List.of(KEY, DOLLARS)).with(declaring(List.of(), pair));
        var replacing = new Repacker(new Feed("o", "", List.of("dollars", "key"), 1), output.fields(), follower);

        assertThat(replacing.replacedIn(new byte[] {1, 'k'})).isEmpty();
        assertThat(replacing.replacedIn(new byte[] {1, 'k', 10})).contains(pair);
        assertThat(replacing.replacedIn(new byte[] {1, 'k', 0})).contains(pair);
        assertThat(replacing.replacedIn(new byte[] {1, 'k', 10, 0})).isEmpty();
    }

    @Test
    void aFormerNameOfTheSuccessorWillDo() {
        var output = new Schema("o", 0, List.of(CENTS, field("usd", FieldType.INTEGER), DOLLARS));
        var pair = new FormerName("cents", FormerName.Fate.REPLACED, "dollars");
        var follower = output.with(declaring(List.of(new Rename(1, 2)), pair));
        var replacing = new Repacker(new Feed("o", "", List.of("dollars"), 1), output.fields(), follower);

        assertThat(replacing.replacedIn(new byte[] {10})).contains(pair);
        assertThat(replacing.replacedIn(new byte[] {10, 0})).isEmpty();
    }

    private static Schema.Dropped declaring(List<Rename> renamed, FormerName replaced) {
        return new Schema.Dropped(
                Set.of(), List.of(), List.of(), new SourceNames(List.of(replaced), List.of()), renamed, List.of());
    }

    private static Catalog.Field field(String name, FieldType type, String... choices) {
        return new Catalog.Field(name, type, 8, List.of(choices), Long.MIN_VALUE, false);
    }
}
