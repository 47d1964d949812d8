package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;
import io.tidetable.wire.kind.TableKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The names here are those that released versions have stored. */
class KindsTest {
    @Test
    void eachTableHasItsKind() {
        assertThat(TableKind.of("viewers")).isEqualTo(new TableKind.Declared());
        assertThat(TableKind.of("dead_letters")).isEqualTo(new TableKind.DeadLetters());
        assertThat(TableKind.of("output:bans")).isEqualTo(new TableKind.Log("bans"));
        assertThat(TableKind.of("viewers:held:watch")).isEqualTo(new TableKind.Held("viewers", "watch"));
        assertThat(TableKind.of("replaced:3:output:bans")).isEqualTo(new TableKind.Replaced("output:bans"));
        assertThat(TableKind.of("former:lifetimes")).isEqualTo(new TableKind.Unknown());
    }

    @ParameterizedTest
    @ValueSource(strings = {"output", "replaced", "import", "held"})
    void aJobMayNameATableLikeAPrefix(String table) {
        String held = table + ":held:watch";
        assertThat(TableKind.of(table)).isEqualTo(new TableKind.Declared());
        assertThat(TableKind.of(held)).isEqualTo(new TableKind.Held(table, "watch"));
        assertThat(Catalog.isReplaced(held)).isFalse();
        assertThat(SourceKind.of("import:" + held)).isEqualTo(new SourceKind.Import(held));
        assertThat(SourceKind.of("import:" + held).writesOutput()).isFalse();
    }

    @Test
    void aDroppedTableOfWaitingRecordsStillHoldsThem() {
        assertThat(TableKind.holdsRecords("replaced:3:viewers:held:watch")).isTrue();
        assertThat(TableKind.holdsRecords("replaced:3:viewers")).isFalse();
        assertThat(TableKind.holdsRecords("replaced:event-time-1")).isFalse();
    }

    @Test
    void eachSourceHasItsKind() {
        assertThat(SourceKind.of("events")).isEqualTo(new SourceKind.Declared());
        assertThat(SourceKind.of("import:viewers")).isEqualTo(new SourceKind.Import("viewers"));
        assertThat(SourceKind.of("retry:count:2")).isEqualTo(new SourceKind.Retry("count:2"));
        assertThat(SourceKind.of("feed:bans")).isEqualTo(new SourceKind.Copy("bans"));
        assertThat(SourceKind.of("output:bans")).isEqualTo(new SourceKind.Log("bans"));
        assertThat(SourceKind.of("replaced:3:events")).isEqualTo(new SourceKind.Replaced());
        assertThat(SourceKind.of("undecoded:events")).isEqualTo(new SourceKind.Undecoded("events"));
        assertThat(SourceKind.of("foreign:events")).isEqualTo(new SourceKind.Unknown());
    }

    @Test
    void aStageMayBeNamedLikeATimersPrefix() {
        assertThat(new SourceKind.Retry("timer:lift").isTimer()).isTrue();
        assertThat(new SourceKind.Retry("timer").isTimer()).isFalse();
        assertThat(new SourceKind.Retry("timer:2").isTimer()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "web-1, ORDINARY",
        "kafka:visits:0, KAFKA_SOURCE",
        "kafka:sink/bans, KAFKA_SINK",
        "feed:upstream, FEED",
        "restore-1234, RESTORE",
        "dead-letters-kept:again, RESEND",
        "dead-letters-1234, EARLIER_RESEND",
        "dead-letterbox, ORDINARY",
    })
    void eachStreamHasItsKind(String name, StreamKind kind) {
        assertThat(StreamKind.of(name)).isEqualTo(kind);
    }
}
