package io.tidetable.engine.jar;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.wire.JobSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The job without tables or sources. As main, it leaves the nodes' own processes with no code that could fail. */
public final class EmptyJob implements Job {
    public static JobSpec spec() {
        return naming(EmptyJob.class);
    }

    /** For a job that is part of the release. Its jar holds no class, and only names that one. */
    static JobSpec naming(Class<? extends Job> job) {
        var jar = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(jar)) {
            var service = new ZipEntry("META-INF/services/" + Job.class.getName());
            service.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
            zip.putNextEntry(service);
            zip.write(job.getName().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new JobSpec(jar.toByteArray(), List.of());
    }

    @Override
    public void define(JobBuilder job) {}
}
