package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyFieldsTest {
    /** The second stage's input hands the viewer on, and has an id of its own that is another table's key. */
    private static void comments(JobBuilder job) {
        var comments = job.source("comments");
        var viewer = comments.key("viewer");
        var commentId = comments.key("id");
        comments.string("text");
        var seen = job.schema("seen");
        var videoId = seen.string("id");
        seen.string("viewer");
        comments.keyBy(commentId).fold("store", job.table("texts"), (_, _, _) -> {});
        comments.keyBy(viewer)
                .fold("count", job.table("viewers"), seen, (_, _, _) -> {})
                .keyBy(videoId)
                .fold("rank", job.table("videos"), (_, _, _) -> {});
    }

    @Test
    void aFieldHoldsATablesKeysIfAStageIsKeyedByItThereOrFurtherUp() {
        try (Rig rig = new Rig(KeyFieldsTest::comments, 1, 1)) {
            assertThat(rig.program.keyFields())
                    .filteredOn(
                            key -> key.stage().equals("rank") || key.source().equals("comments"))
                    .extracting(key -> key.source() + " " + key.field() + " " + key.table())
                    .containsExactlyInAnyOrder(
                            "comments id texts",
                            "comments viewer viewers",
                            "retry:rank id videos",
                            "retry:rank viewer viewers");
        }
    }

    @Test
    void soDoesAFormerNameOfThatField() {
        assertThat(keysOfStages(job -> {
                    var events = job.source("events");
                    events.keyBy(events.formerly(events.key("user"), "viewer"))
                            .fold("count", job.table("users"), (_, _, _) -> {});
                }))
                .containsExactlyInAnyOrder("count user users", "count viewer users");
    }

    @Test
    void stagesThatShareASchemaDoNotShareItsKeys() {
        assertThat(keysOfStages(job -> {
                    var events = job.source("events");
                    var tally = job.schema("tally");
                    var id = tally.string("id");
                    for (String table : List.of("viewers", "videos"))
                        events.map(tally, (_, _) -> {}).keyBy(id).fold(table, job.table(table), (_, _, _) -> {});
                }))
                .containsExactlyInAnyOrder("viewers id viewers", "videos id videos");
    }

    @Test
    void norDoStagesThatFiltersGiveDifferentRecords() {
        assertThat(keysOfStages(job -> {
                    var events = job.source("events");
                    var id = events.key("id");
                    for (String table : List.of("viewers", "videos"))
                        events.filter(_ -> true).keyBy(id).fold(table, job.table(table), (_, _, _) -> {});
                    events.keyBy(id).fold("all", job.table("all"), (_, _, _) -> {});
                }))
                .containsExactlyInAnyOrder(
                        "viewers id viewers", "viewers id all", "videos id videos", "videos id all", "all id all");
    }

    @Test
    void aStageInEventTimeKnowsTheOtherKeysOfItsRecords() {
        assertThat(keysOfStages(job -> {
                    var events = job.source("events");
                    var video = events.key("video");
                    var viewer = events.key("viewer");
                    var time = events.integer("ts");
                    events.keyBy(viewer).fold("count", job.table("viewers"), (_, _, _) -> {});
                    events.keyBy(video)
                            .inEventTime(events.eventTime(time, Duration.ofSeconds(1)), time)
                            .fold("rank", job.table("videos"), (_, _, _) -> {});
                }))
                .contains("rank viewer viewers", "rank video videos", "count video videos");
    }

    @Test
    void keysHoldAlongAChainOfOneSchemaAndIntoATablesChanges() {
        assertThat(keysOfStages(job -> {
                    var events = job.source("events");
                    var video = events.key("video");
                    var viewers = job.table("viewers");
                    events.keyBy(events.key("viewer"))
                            .fold("count", viewers, (_, _, _) -> {})
                            .keyBy(video)
                            .fold("rank", job.table("videos"), (_, _, _) -> {});
                    var changes = viewers.changes();
                    changes.keyBy(changes.key()).fold("copy", job.table("copies"), (_, _, _) -> {});
                }))
                .contains("count video videos", "rank viewer viewers", "copy key viewers", "copy key copies");
    }

    private static List<String> keysOfStages(Job job) {
        try (Rig rig = new Rig(job, 1, 1)) {
            return rig.program.keyFields().stream()
                    .filter(key -> !key.stage().isEmpty())
                    .map(key -> key.stage() + " " + key.field() + " " + key.table())
                    .toList();
        }
    }
}
