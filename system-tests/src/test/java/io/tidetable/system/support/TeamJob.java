package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Sums amounts by key into the table that {@code table} names. With {@code reports} it publishes that table, and sends each event
 * to an output, both kept for so many seconds. With {@code follows} it takes both of the job of that name.
 * With {@code trouble} it goes
 * wrong on the key "poison": it loops, fills the heap or ends its process. The trouble "thread" starts one that never ends. With {@code crash_while} it ends its process whenever it
 * is loaded while that file exists. It ignores the secret {@code token}.
 */
public final class TeamJob implements Job {
    public static final String POISON = "poison";

    private static final List<ByteBuffer> HOARD = new ArrayList<>();

    @Override
    public void define(JobBuilder job) {
        String name = job.parameter("table", "sums");
        String trouble = job.parameter("trouble", "");
        job.parameter("token", "");
        String marker = job.parameter("crash_while", "");
        if (!marker.isEmpty() && Files.exists(Path.of(marker))) crash();

        if (trouble.equals("thread")) Thread.ofPlatform().start(() -> LockSupport.parkNanos(Long.MAX_VALUE));

        var events = job.source(job.parameter("source", "events"));
        var key = events.key("key");
        var amount = events.integer("amount");
        var table = job.table(name);
        var sum = table.integer("sum");
        events.keyBy(key).fold("add", table, (event, row, _) -> {
            if (!trouble.isEmpty() && event.get(key).equals(POISON)) cause(trouble);
            if (event.get(amount) < 0) throw new IllegalArgumentException("a negative amount");
            row.add(sum, event.get(amount));
        });
        String upstream = job.parameter("follows", "");
        if (!upstream.isEmpty()) follow(job, name, upstream, events, key);
        int keptSeconds = job.intParameter("reports", 0);
        if (keptSeconds == 0) return;
        table.publish(Duration.ofSeconds(keptSeconds), sum);
        var seen = job.output(name + "_seen", Duration.ofSeconds(keptSeconds));
        var seenAmount = seen.integer("amount");
        events.sendTo(seen, (event, out) -> {
            out.set(seen.key(), event, key);
            out.set(seenAmount, event.get(amount));
        });
    }

    private static void follow(JobBuilder job, String name, String upstream, Source events, StringField key) {
        var copy = job.copyOf(upstream, name + "_copy");
        var copied = copy.integer("sum");
        var found = job.schema("found");
        var foundKey = found.string("key");
        var foundSum = found.integer("sum");
        var looks = job.table(name + "_looks");
        var lastSeen = looks.integer("sum");
        events.keyBy(key)
                .lookUp("look", copy, found, (event, row, context) -> {
                    var out = context.blank();
                    out.set(foundKey, event, key);
                    out.set(foundSum, row.get(copied));
                    context.emit(out);
                })
                .keyBy(foundKey)
                .fold("note", looks, (record, row, _) -> row.set(lastSeen, record.get(foundSum)));

        var reports = job.follow(upstream + "_seen");
        var reportKey = reports.key("key");
        var amount = reports.integer("amount");
        var heard = job.table(name + "_heard");
        var sum = heard.integer("sum");
        reports.keyBy(reportKey).fold("hear", heard, (report, row, _) -> row.add(sum, report.get(amount)));
    }

    private static void cause(String trouble) {
        if (trouble.equals("crash")) crash();
        // Only code of the JDK runs here, so no check of the heap can stop it.
        if (trouble.equals("memory"))
            Collections.nCopies(Integer.MAX_VALUE, 1 << 10).stream()
                    .map(ByteBuffer::allocate)
                    .forEach(HOARD::add);
        while (true) Thread.onSpinWait();
    }

    /** The JVM takes the signal for a crash in native code, and writes its report. */
    static void crash() {
        try {
            new ProcessBuilder(
                            "sh", "-c", "kill -SEGV " + ProcessHandle.current().pid())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        while (true) LockSupport.park();
    }
}
