package io.tidetable.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Status;
import io.tidetable.wire.view.JobView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainNamesTest {
    @ParameterizedTest
    @CsvSource({
        "videos, videos",
        "dead_letters, dead_letters",
        "output:bans, bans (output)",
        "videos:held:count, videos (waiting for count)",
        "videos:window:hour, videos (window hour)",
        "videos:history:log, videos (history)",
        "videos:index:owner, videos (index by owner)",
        "videos:fill:teams, videos (progress of teams)",
        "replaced:3:notes, replaced:3:notes",
    })
    void aTableIsShownInTheJobsOwnNames(String stored, String shown) {
        assertThat(PlainNames.table(stored)).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource({
        "count, count",
        "count_wait, count (holding records)",
        "count_release, count (releasing records)",
        "hour_slide, hour (moving the window)",
        "hour_show, hour (writing its fields)",
        "plays_time, plays (reporting times)",
        "plays_tick, plays (moving the watermark)",
        "press_release, press_release",
        "watch_time, watch_time",
    })
    void onlyTheEnginesStagesAreRenamed(String stored, String shown) {
        JobView view = JobView.UNKNOWN.with(List.of(new JobView.Watermark("plays", 0, 0)));
        var tables = List.of(
                new Status.TableSize("videos:window:hour", 0, 0), new Status.TableSize("videos:held:count", 0, 0));
        assertThat(PlainNames.stage(stored, view, tables)).isEqualTo(shown);
    }
}
