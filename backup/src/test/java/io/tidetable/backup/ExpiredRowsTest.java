package io.tidetable.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.TimerDates;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpiredRowsTest {
    @Test
    void anEventTimerThatAnEarlierReleaseDidNotNameKeepsItsRow() {
        String eventTime = "events" + Catalog.TICK_SUFFIX;
        assertThat(hasPassed(eventTime, 2)).isFalse();
        assertThat(hasPassed(eventTime, 0)).isTrue();
        assertThat(hasPassed("others.due", 2)).isTrue();
    }

    private static boolean hasPassed(String timerSource, int packedField) {
        var ends = new Catalog.Field("ends", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
        var released = new Catalog(
                1,
                List.of(new Catalog.Table("sessions", List.of(ends), 1000)),
                List.of(
                        new Catalog.Source("events", List.of(), true),
                        new Catalog.Source(Catalog.TIMER_PREFIX + timerSource, List.of(), true)));
        Catalog upgraded = TimerDates.dated(TimerDates.withEventTimers(TimerDates.with(released, Map.of())), 100);
        return ExpiredRows.at(upgraded, "sessions", 5000).hasPassed(2000, new byte[] {(byte) packedField}, 0, 1);
    }
}
