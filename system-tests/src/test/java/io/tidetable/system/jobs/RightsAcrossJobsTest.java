package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.VisitorsJob;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the nodes refuse of an account, where main and the named job "blue" run the same code. */
@Timeout(300)
class RightsAcrossJobsTest {
    @TempDir
    static Path folder;

    private static Teams teams;
    private static Tidetable admin;

    @BeforeAll
    static void start() throws IOException {
        var cluster = Teams.start(folder.resolve("cluster"), options -> options).cluster();
        teams = new Teams(cluster, LedgerJob.writeJar(VisitorsJob.class, folder.resolve("visitors.jar")));
        teams.run("job", "deploy", teams.jar()).json();
        teams.deploy("blue").json();
        admin = teams.connect();
    }

    @AfterAll
    static void stop() throws IOException {
        admin.close();
        teams.close();
    }

    @Test
    void aStreamBelongsToItsFirstAccountForAsLongAsThatExists() throws IOException {
        try (Tidetable ann = account("ann", "ingest");
                Tidetable eve = account("eve", "ingest")) {
            for (String job : List.of("main", "blue")) {
                visit(ann.job(job), 0);
                assertForbidden(() -> visit(eve.job(job), 1));
                visit(admin.job(job), 1);
                visit(ann.job(job), 2);
            }
            Files.writeString(accounts(), Files.readString(accounts()).replaceAll("(?m)^ann\\b.*\n", ""));

            await().atMost(Teams.PATIENCE).ignoreExceptions().untilAsserted(() -> visit(eve, 3));
        }
    }

    @Test
    void aRightOnAWatermarksTableMeansThatOfMain() throws IOException {
        try (Tidetable clocks = account("clocks", "read:table=visits_time", "update:table=visits_time")) {
            Session blue = clocks.job("blue").session();

            assertThat(clocks.session().get("visits_time", "now").epoch()).isPositive();
            assertForbidden(() -> blue.get("visits_time", "now"));
            assertForbidden(() -> blue.query(Query.of("visits_time")));
            assertForbidden(() -> blue.update(Update.of("visits_time", "now").delete()));
        }
    }

    @Test
    void theNodesMetersNeedTheReadRightWithoutALimit() throws IOException {
        String node = admin.map().nodes().getFirst().address();
        try (Tidetable team = account("team", "read:job=main")) {
            assertForbidden(() -> Futures.await(team.metrics("main", node)));
        }
        assertThat(Futures.await(admin.metrics("main", node))).contains("tidetable_");
    }

    private static void visit(Tidetable job, long offset) {
        var batch = new EventBatch(job.source("visits"));
        batch.setString(batch.source().field("page"), "p").endEvent();
        Futures.await(job.send("mine", offset, batch));
    }

    private static Path accounts() {
        return new ClusterFolder(teams.cluster().dir()).secrets().accounts();
    }

    /** Returns once every node has read the new account. */
    private static Tidetable account(String name, String... rights) throws IOException {
        String secret = AccountsFile.add(
                accounts(), name, Stream.of(rights).map(Grant::parse).toList());
        for (var node : admin.map().nodes()) {
            var options = ClientOptions.of(List.of(node.address())).withCredentials(name, secret);
            await().atMost(Teams.PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> Tidetable.connect(options).close());
        }
        return Tidetable.connect(teams.cluster().clientOptions().withCredentials(name, secret));
    }

    private static void assertForbidden(ThrowableAssert.ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.FORBIDDEN));
    }
}
