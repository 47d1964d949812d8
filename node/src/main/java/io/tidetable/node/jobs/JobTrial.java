package io.tidetable.node.jobs;

import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.node.process.CrashReports;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Tag;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Loads a job in a process of its own, so that code which hangs, exits or fills the heap while it defines itself harms nobody. */
public final class JobTrial {
    private static final Duration LIMIT = Duration.ofSeconds(20);
    private static final Framed<JobSpec> QUESTION = new Framed<>(Codec.of(JobSpec.class, Format.CURRENT));
    private static final Codec<Verdict> ANSWER = Codec.of(Verdict.class, Format.CURRENT);

    sealed interface Verdict {}

    @Tag(1)
    record Loads(Catalog catalog) implements Verdict {}

    @Tag(2)
    record Fails(String cause) implements Verdict {}

    private JobTrial() {}

    /**
     * Blocks.
     *
     * @param folder takes the answer for a moment. The job's code may write anything to the process's own output.
     * @param isNew whether to check the job against its Kafka topics too, as a running job does for its later versions
     * @throws IllegalArgumentException with the cause, if the job cannot be deployed
     */
    static Catalog run(JobSpec job, Path folder, boolean isNew, long memoryBytes) {
        try {
            Path answer = Files.createTempFile(folder, "trial", null);
            try {
                return switch (verdict(job, answer, CrashReports.in(folder), isNew, memoryBytes)) {
                    case Loads(Catalog catalog) -> catalog;
                    case Fails(String cause) -> throw new IllegalArgumentException(cause);
                };
            } finally {
                Files.delete(answer);
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("no process could be started to try the job: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalArgumentException("the node stopped while it tried the job", e);
        }
    }

    private static Verdict verdict(JobSpec job, Path answer, CrashReports reports, boolean isNew, long memoryBytes)
            throws IOException, InterruptedException {
        Process process = JavaCommand.with(
                        memoryBytes,
                        List.of(
                                "-Xms16m",
                                "-XX:TieredStopAtLevel=1",
                                reports.jvmOptionOfTrial(),
                                JobTrial.class.getName(),
                                answer.toString(),
                                Boolean.toString(isNew)))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            QUESTION.write(job, process.getOutputStream());
            if (!process.waitFor(LIMIT)) return new Fails("the job did not finish defining itself");
            return Files.size(answer) > 0
                    ? ANSWER.decode(Files.readAllBytes(answer))
                    : new Fails("the job ended its process or ran out of memory while it defined itself (exit code "
                            + process.exitValue() + ")");
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws IOException {
        Lifeline.dieWithParent();
        JobSpec job = QUESTION.read(System.in);
        Thread.startVirtualThread(JobTrial::endWithInput);
        Files.write(Path.of(arguments[0]), ANSWER.encode(judge(job, Boolean.parseBoolean(arguments[1]))));
        Runtime.getRuntime().halt(0);
    }

    /** The node may have died before this process asked to die with it. */
    private static void endWithInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // That is an end too.
        }
        Runtime.getRuntime().halt(1);
    }

    private static Verdict judge(JobSpec job, boolean isNew) {
        try {
            return new Loads(isNew ? FirstJob.check(NextVersion.Kind.NEW_JOB, job) : FirstJob.describeAlone(job));
        } catch (IllegalArgumentException e) {
            return new Fails(String.valueOf(e.getMessage()));
        }
    }
}
