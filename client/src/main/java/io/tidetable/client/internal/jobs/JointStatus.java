package io.tidetable.client.internal.jobs;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.view.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Completes the status of main with what each named job says of itself. */
public final class JointStatus {
    /** A job that takes longer counts as down. */
    private static final long PATIENCE_MILLIS = 3000;

    private record Report(JobStatus summary, Optional<Status> status) {}

    private JointStatus() {}

    /**
     * It leaves out the jobs that the account may not read.
     *
     * @param jobs asks the job of a name for its own status
     */
    public static CompletableFuture<Status> of(Status main, Function<String, CompletableFuture<Status>> jobs) {
        if (main.jobs().size() <= 1) return CompletableFuture.completedFuture(main);
        return reports(main.jobs().subList(1, main.jobs().size()), jobs).thenApply(reports -> merge(main, reports));
    }

    /** The named jobs that the account may read, for an account that may not read main. */
    public static CompletableFuture<List<JobStatus>> ofNamed(JobClients jobs) {
        return reports(jobs.directory().jobs().stream().map(JobStatus::unheard).toList(), jobs.main()::status)
                .thenApply(reports -> reports.stream().map(Report::summary).toList());
    }

    private static CompletableFuture<List<Report>> reports(
            List<JobStatus> listed, Function<String, CompletableFuture<Status>> jobs) {
        List<CompletableFuture<Optional<Report>>> reports =
                listed.stream().map(job -> report(job, jobs)).toList();
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> reports.stream()
                        .flatMap(report -> report.join().stream())
                        .toList());
    }

    private static CompletableFuture<Optional<Report>> report(
            JobStatus listed, Function<String, CompletableFuture<Status>> jobs) {
        var unheard = Optional.of(new Report(listed, Optional.empty()));
        return jobs.apply(listed.name())
                .thenApply(status -> status.jobs().isEmpty()
                        ? unheard
                        : Optional.of(new Report(status.jobs().get(0).named(listed.name()), Optional.of(status))))
                .exceptionally(failure -> Futures.cause(failure) instanceof RefusedException refused
                                && refused.reason() == Refusal.FORBIDDEN
                        ? Optional.empty()
                        : unheard)
                .completeOnTimeout(unheard, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The status of one job, under its name, and without the others. A job's processes do not know that name.
     * A restart takes a node from every job, so only a cluster's sole job can allow one. */
    public static Status alone(Status status, String name) {
        List<JobStatus> own =
                status.jobs().stream().limit(1).map(job -> job.named(name)).toList();
        return status.covering(
                own,
                status.healthy(),
                status.readyForRestart() && isSole(status, name),
                status.problems(),
                status.problemCodes(),
                status.nodes());
    }

    /** Whether the job of that name, whose own status this is, is the cluster's only one. */
    public static boolean isSole(Status status, String name) {
        return name.equals(JobDirectory.MAIN) && status.jobs().size() <= 1;
    }

    private static Status merge(Status main, List<Report> reports) {
        List<JobStatus> jobs = new ArrayList<>(main.jobs().subList(0, 1));
        List<String> problems = new ArrayList<>(main.problems());
        List<Problem.Code> codes = new ArrayList<>(main.problemCodes());
        boolean healthy = main.healthy();
        boolean coversAll = reports.size() == main.jobs().size() - 1;
        for (Report report : reports) {
            String job = "job '" + report.summary.name() + "'";
            jobs.add(report.summary);
            healthy &= isHealthy(report.status, main);
            if (report.status.isPresent()) {
                report.status.get().problems().forEach(problem -> problems.add(job + ": " + problem));
                codes.addAll(report.status.get().problemCodes());
                for (String mismatch : NodeNeeds.mismatches(report.status.get(), main)) {
                    problems.add(job + ": " + mismatch);
                    codes.add(Problem.Code.JOB_PROCESS);
                }
            } else {
                problems.add(job + " is " + report.summary.state());
                codes.add(Problem.Code.JOB_PROCESS);
            }
        }
        List<Status> heard = reports.stream()
                .flatMap(report -> report.status.stream())
                .filter(status -> !status.controller().isEmpty())
                .toList();
        return main.covering(
                jobs,
                healthy,
                coversAll
                        && healthy
                        && main.readyForRestart()
                        && reports.stream()
                                .allMatch(report -> report.status
                                        .filter(Status::readyForRestart)
                                        .isPresent()),
                problems,
                codes,
                main.nodes().stream()
                        .map(node -> NodeNeeds.inAllJobs(
                                node, heard, heard.size() == main.jobs().size() - 1))
                        .toList());
    }

    /** Whether a named job has answered, has no fault, and runs on the same nodes as main. */
    public static boolean isHealthy(Optional<Status> job, Status main) {
        return job.filter(status ->
                        status.healthy() && NodeNeeds.mismatches(status, main).isEmpty())
                .isPresent();
    }
}
