package io.tidetable.bench;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.check.Portion;
import io.tidetable.bench.drive.Driver;
import io.tidetable.bench.drive.Rows;
import io.tidetable.bench.drive.Run;
import io.tidetable.bench.drive.RunClock;
import io.tidetable.bench.drive.ShareRecord;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Workload;
import io.tidetable.bench.measure.Judge;
import io.tidetable.bench.measure.Report;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;

/** One run from end to end: loads the rows, drives the cluster, checks the answers and gives the verdict. */
public final class Bench {
    private static final Duration LEAD_TIME = Duration.ofSeconds(1);
    private static final Duration RECOVERY = Duration.ofMinutes(5);

    private final ClientOptions options;
    private final Plan plan;
    private final Workload workload;
    private final long vectorBytes;
    private final Share share;
    private final Consumer<String> progress;
    private Credentials portReaders = Credentials.NONE;

    /** @param progress takes a line for each phase, and each second's figures */
    public Bench(ClientOptions options, Plan plan, Share share, Consumer<String> progress) {
        this.vectorBytes = Checker.vectorBytes(plan);
        this.options = options;
        this.plan = plan;
        this.workload = new Workload(plan);
        this.share = share;
        this.progress = progress;
    }

    /** Gives an account to the readers that use the Redis protocol or HTTP. */
    public Bench readingAs(Credentials account) {
        portReaders = account;
        return this;
    }

    /** Writes this share's rows as the model expects to find them. */
    public Bench preload() throws InterruptedException {
        try (Tidetable client = Tidetable.connect(options)) {
            progress.accept(String.format(
                    Locale.ROOT,
                    "Loading %,d viewers and %,d videos (seed %d)",
                    plan.keys().viewers(),
                    plan.keys().videos(),
                    plan.seed()));
            Rows.preload(client, workload, share.index());
        }
        return this;
    }

    /** Call once, after {@link #preload}. */
    public Report run(Script script) throws IOException, InterruptedException {
        try (Tidetable client = Tidetable.connect(options);
                Meeting meeting = new Meeting(share, plan)) {
            ClusterWatch cluster = new ClusterWatch(plan, Rows.modelSize(client));
            long startMillis;
            Run run;
            Stage stage;
            ShareRecord own;
            try (Driver driver = new Driver(client, options, portReaders, plan, share.index())) {
                startMillis = meeting.start();
                String token = tokenAfterLoading(client);
                run = new Run(workload, share.index(), startMillis, client.map(), RunClock.startingIn(LEAD_TIME));
                stage = new Stage(run, client, progress);
                List<Script> scripts = new ArrayList<>(List.of(script, new LiveFigures(run, progress)));
                // Only share 0 reports, and the same questions from all shares at once can stall small nodes.
                if (share.index() == 0) scripts.add(cluster);
                own = driver.drive(
                        run,
                        token,
                        scripts.stream().map(each -> playing(each, stage)).toList());
            }
            int partitions = client.map().owners().size();
            Portion portion = new Portion(share.index(), plan.clients().shares(), partitions);
            if (share.index() > 0) return meeting.handIn(check(client, portion, startMillis, meeting.handIn(own)));

            List<ShareRecord> records = new ArrayList<>(meeting.collect());
            for (ShareRecord other : records) run.meter().add(other.readings());
            records.add(own);
            Findings oldReads = new Findings();
            records.forEach(record -> oldReads.addAll(record.oldReads()));
            progress.accept(LiveFigures.wholeRun(run, oldReads.summary().count()));
            double busiest =
                    records.stream().mapToDouble(ShareRecord::busy).max().orElseThrow();
            List<Evidence> evidence =
                    records.stream().map(ShareRecord::evidence).toList();
            meeting.deal(evidence, partitions);
            Checker.Outcome first = check(
                    client,
                    portion,
                    startMillis,
                    evidence.stream().map(each -> each.about(portion)).toList());
            Checker.Outcome check = meeting.outcomes().stream().reduce(first, Checker.Outcome::plus);
            return meeting.announce(new Judge(plan, run.meter(), run.watch())
                    .report(check, oldReads.summary(), busiest, cluster.figures(), stage.notes()));
        } catch (DataFormatException e) {
            throw new IOException("another share sent a damaged histogram", e);
        }
    }

    /** Starts every session at an epoch that holds all shares' rows, which the model takes for granted. */
    private static String tokenAfterLoading(Tidetable client) throws InterruptedException {
        Session session = client.session();
        Patience.retry("an epoch with all rows", RECOVERY, () -> Optional.of(session.sync()));
        return session.token();
    }

    private Checker.Outcome check(Tidetable client, Portion portion, long startMillis, List<Evidence> evidence)
            throws InterruptedException {
        progress.accept("Replaying the run on the model");
        Checker checker = new Checker(workload, portion, Rows.modelSize(client), startMillis, evidence, vectorBytes);
        progress.accept("Comparing every row");
        return Patience.retry("an export", RECOVERY, () -> {
            checker.restartExport();
            Rows.export(client, plan.keys(), portion, checker::checkFinalRow);
            return Optional.of(checker.finish());
        });
    }

    static Callable<Object> playing(Script script, Stage stage) {
        return () -> {
            script.play(stage);
            return script;
        };
    }
}
