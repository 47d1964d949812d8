package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.system.support.Run;
import io.tidetable.testkit.DevCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A job of 0.8.0 may have a look-up that a new job must ask for. Asking leaves no trace, so a job that stops asking is just like it. */
@Timeout(200)
class RunningLookUpTest {
    public static final class Samples implements Job {
        @Override
        public void define(JobBuilder job) {
            var plays = job.source("plays");
            var video = plays.key("video");
            var at = plays.integer("at");
            var videos = job.table("videos");
            var clock = plays.eventTime(at, Duration.ZERO);
            var byVideo = plays.keyBy(video);
            (job.intParameter("waits", 0) == 1 ? byVideo.inEventTime(clock, at) : byVideo)
                    .fold(job.parameter("writer", "count"), videos, (_, _, _) -> {});
            var inTurn = plays.keyBy(video).inEventTime(clock, at);
            (job.intParameter("asks", 1) == 1 ? inTurn.allowingLaterWrites() : inTurn)
                    .lookUp("join", videos, (play, _, context) -> context.emit(play))
                    .keyBy(video)
                    .fold("keep", job.table("samples"), (_, _, _) -> {});
        }
    }

    @Test
    void itCanBeDeployedAgainRolledBackToAndRestoredButGetsNoNewWriter(@TempDir Path folder) throws IOException {
        Path first = Files.createDirectory(folder.resolve("first"));
        Path second = Files.createDirectory(folder.resolve("second"));
        String backup = folder.resolve("backup").toString();
        try (var _ = DevCluster.start(first, Samples.class)) {
            Run.in(first, "job", "deploy", "--param=asks=0").json();
            assertThat(Run.in(first, "job", "deploy", "--param=writer=other").error())
                    .contains("allowingLaterWrites");
            Run.in(first, "job", "deploy", "--param=waits=1").json();
            Run.in(first, "job", "rollback", "main").json();
            Run.in(first, "backup", backup).json();
        }
        try (var _ = DevCluster.start(second, ResentFiringsTest.Mutes.class)) {
            Run.in(second, "restore", backup).json();
            assertThat(Run.in(second, "job", "show").json().toString()).contains("asks");
        }
    }
}
