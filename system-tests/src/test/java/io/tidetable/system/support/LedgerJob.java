package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** A job that sums payments by user, and keeps the last note. It throws on a refund unless {@code refunds} is 1. */
public final class LedgerJob implements Job {
    @Override
    public void define(JobBuilder job) {
        boolean refunds = job.intParameter("refunds", 0) == 1;
        job.parameter("token", "");
        var payments = job.source("payments");
        var user = payments.key("user");
        var amount = payments.integer("amount_cents");
        var note = payments.string("note");
        var totals = job.table("totals");
        var sum = totals.integer("sum");
        var lastNote = totals.string("note");
        totals.floats("vector", 2);
        if (job.intParameter("extended", 0) == 1) {
            totals.integer("visits");
            job.table("viewers").expireAfter(Duration.ofDays(1)).string("banned");
        }
        if (job.intParameter("expiring", 0) == 1)
            job.table("recent").expireAfter(Duration.ofSeconds(4)).string("note");
        if (job.intParameter("watched", 0) == 1) {
            var watched = job.table("open");
            for (String name : List.of("closed", "archived")) {
                var changes = watched.changes();
                watched = job.table(name);
                var count = watched.integer("changes");
                changes.keyBy(changes.key()).fold(name, watched, (_, row, _) -> row.add(count, 1));
            }
        }
        payments.keyBy(user).fold("add_up", totals, (payment, row, context) -> {
            if (payment.get(amount) < 0 && !refunds) throw new IllegalArgumentException("no refunds");
            row.add(sum, payment.get(amount));
            row.set(lastNote, payment, note);
        });
    }

    public static Path writeJar(Path file) throws IOException {
        return writeJar(LedgerJob.class, file);
    }

    /** For a job that is one class, and those declared in it. */
    public static Path writeJar(Class<? extends Job> job, Path file) throws IOException {
        List<Class<?>> classes = new ArrayList<>(List.of(job));
        classes.addAll(List.of(job.getDeclaredClasses()));
        try (var jar = new JarOutputStream(Files.newOutputStream(file))) {
            for (Class<?> each : classes) {
                String path = each.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(path));
                try (InputStream code = job.getResourceAsStream("/" + path)) {
                    code.transferTo(jar);
                }
            }
            jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
            jar.write(job.getName().getBytes(StandardCharsets.UTF_8));
        }
        return file;
    }
}
