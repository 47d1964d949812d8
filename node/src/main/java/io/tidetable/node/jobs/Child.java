package io.tidetable.node.jobs;

import io.tidetable.node.process.CrashReports;
import io.tidetable.node.security.PrivateFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one named job's process running on this node. Its thread outlives each process, which the kernel kills when that thread ends. */
final class Child {
    private static final Logger LOG = LoggerFactory.getLogger(Child.class);

    /** By name, since the command is built on this module. */
    private static final String MAIN_CLASS = "io.tidetable.cli.Main";

    /** The collector would otherwise let an idle job fill its whole heap with garbage, and keep it. */
    private static final List<String> SMALL_WHILE_IDLE =
            List.of("-Xms32m", "-XX:ZCollectionIntervalMinor=5", "-XX:ZUncommitDelay=30");

    private final String name;
    private final Path folder;
    private final Function<Duration, Assignment> assignment;
    private final Supplier<Bulletin> bulletin;
    private final Crashes crashes = new Crashes();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final CountDownLatch unwanted = new CountDownLatch(1);
    private volatile Optional<ProcessHandle> running = Optional.empty();
    private volatile Optional<String> trouble = Optional.empty();
    private volatile String lastWords = "";

    /** @param assignment given the hold for the process's {@link CrashGuard} */
    Child(String name, Path folder, Function<Duration, Assignment> assignment, Supplier<Bulletin> bulletin) {
        this.name = name;
        this.folder = folder;
        this.assignment = assignment;
        this.bulletin = bulletin;
        Thread.ofPlatform().name("jobs").daemon().start(this::keep);
    }

    Optional<ProcessHandle> process() {
        return running;
    }

    /** Why the last process ended, until the next one has run the job for a while. */
    Optional<String> trouble() {
        return trouble;
    }

    /** Sends the process a signal that ends it. No other is started. The result says whether the process has handed over. */
    synchronized CompletableFuture<Boolean> end(Consumer<ProcessHandle> signal) {
        unwanted.countDown();
        running.ifPresent(signal);
        return ended;
    }

    private void keep() {
        try {
            do runOnce();
            while (!unwanted.await(crashes.pause().toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            ended.complete(false);
        }
    }

    private void runOnce() throws InterruptedException {
        long startNanos = System.nanoTime();
        int exitCode = 1;
        try {
            Assignment task = assignment.apply(crashes.hold());
            Optional<Process> process = start(task);
            if (process.isPresent()) exitCode = attend(process.get(), task);
        } catch (IOException | RuntimeException e) {
            lastWords = e.toString();
        }
        running = Optional.empty();
        if (unwanted.getCount() == 0) {
            ended.complete(exitCode == 0);
            return;
        }
        crashes.ended(exitCode, Duration.ofNanos(System.nanoTime() - startNanos));
        String ending =
                "the process of job '%s' ended with exit code %d, and is started again".formatted(name, exitCode);
        LOG.warn(ending);
        trouble = crashes.hold().isZero() ? Optional.empty() : Optional.of(ending + ". It last logged: " + lastWords);
    }

    private synchronized Optional<Process> start(Assignment task) throws IOException {
        if (unwanted.getCount() == 0) return Optional.empty();
        PrivateFiles.createFolder(folder);
        List<String> arguments = new ArrayList<>(SMALL_WHILE_IDLE);
        // A job that fills its heap would otherwise have the collector take a quarter of the machine.
        arguments.add("-XX:ConcGCThreads=" + task.workers());
        // Compilers run ahead of all jobs' workers, and a job that keeps crashing compiles all the time.
        arguments.add("-XX:CICompilerCount=" + Math.max(2, task.workers() / 2));
        arguments.add(CrashReports.in(folder).jvmOption());
        Collections.addAll(arguments, SocketHandoff.CHILD_OPTION, MAIN_CLASS, "job-process", name);
        Process process = JavaCommand.with(task.job().resources().memoryBytes(), arguments)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        running = Optional.of(process.toHandle());
        return Optional.of(process);
    }

    /** Returns the process's exit code. */
    private int attend(Process process, Assignment task) throws InterruptedException {
        Thread log = Thread.ofPlatform().name("jobs-log").daemon().start(() -> copyLog(process));
        long calmNanos = System.nanoTime() + 2 * TimeUnit.MILLISECONDS.toNanos(task.holdMillis());
        try (OutputStream pipe = process.getOutputStream()) {
            Assignment.FORM.write(task, pipe);
            do {
                Bulletin.FORM.write(bulletin.get(), pipe);
                if (System.nanoTime() - calmNanos > 0) trouble = Optional.empty();
            } while (!process.waitFor(Bulletin.PERIOD));
        } catch (IOException _) {
            // The process has ended, or ends now that its pipe is closed.
        } catch (RuntimeException e) {
            LOG.error("cannot inform the process of job '{}', so it ends", name, e);
        }
        int exitCode = process.waitFor();
        log.join(Bulletin.PERIOD);
        return exitCode;
    }

    private void copyLog(Process process) {
        try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line; (line = lines.readLine()) != null; ) {
                System.err.println("[job " + name + "] " + line);
                lastWords = line.substring(0, Math.min(line.length(), 300));
            }
        } catch (IOException _) {
            // The process has ended.
        }
    }
}
