package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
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
}
