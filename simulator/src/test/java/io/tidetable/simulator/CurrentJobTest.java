package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing that a deploy or a restore has ended is given as current, and nothing is built on it. */
class CurrentJobTest extends Script {
    private static final byte[] NEW_JAR = {1, 2, 3};
    private static final JobSpec NEW_JOB =
            new JobSpec(NEW_JAR, LedgerJob.version(2).parameters());
    private static final List<JobSpec.Parameter> PARAMETERS =
            LedgerJob.version(4).parameters();

    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void aNodeThatMissedADeployGivesNeitherJobNorMapAsCurrent() {
        Server cutOff = follower();
        for (Server other : world.servers) if (!other.equals(cutOff)) world.network.cut(other, cutOff);

        assertThat(answer(leader(), new AdminRequest.Deploy(0, NEW_JOB))).isInstanceOf(Reply.Done.class);

        assertRefused(answer(cutOff, new AdminRequest.GetJob(0)), Refusal.UNAVAILABLE);
        assertThat(answer(cutOff, new Request.GetMap(0))).matches(reply -> ((Reply.ClusterMap) reply).cutOff());
        assertRefused(answer(cutOff, new Request.Read(0, 0, 99, ACCOUNT.bytes(), 0, false, 0)), Refusal.UNAVAILABLE);
    }

    @Test
    void aChangeOfParametersKeepsTheJarThatWasDeployedJustBefore() {
        ask(leader(), new AdminRequest.Deploy(0, NEW_JOB));

        var change = new AdminRequest.Deploy(0, Deployment.ofParameters(PARAMETERS));
        assertThat(answer(leader(), change)).isInstanceOf(Reply.Done.class);

        assertThat(state.job().spec().jar()).isEqualTo(NEW_JAR);
        assertThat(state.job().spec().parameters()).isEqualTo(PARAMETERS);
    }

    @Test
    void parametersThatWereWorkedOutFromAnEarlierJobAreRefused() {
        var change = new AdminRequest.Deploy(
                0, Deployment.ofParameters(PARAMETERS).basedOn(state.job().number()));
        ask(leader(), new AdminRequest.Deploy(0, NEW_JOB));

        assertRefused(answer(leader(), change), Refusal.INVALID);
        assertThat(state.job().spec().parameters()).isEqualTo(NEW_JOB.parameters());
    }

    @Test
    void aTryThatArrivesLateNeitherRepeatsItsDeployNorUndoesTheRollback() {
        Request deploy = ticketed(new AdminRequest.Deploy(0, NEW_JOB));
        assertThat(answer(leader(), deploy)).isInstanceOf(Reply.Done.class);
        assertThat(answer(follower(), deploy)).isInstanceOf(Reply.Done.class);
        assertThat(state.job().number()).isEqualTo(2);
        assertThat(answer(leader(), ticketed(new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(1))))))
                .isInstanceOf(Reply.Done.class);

        assertRefused(answer(follower(), deploy), Refusal.INVALID);
        restartAll();
        assertRefused(answer(follower(), deploy), Refusal.EPOCH_GONE);

        assertThat(state.job().number()).isEqualTo(3);
    }

    private Request ticketed(AdminRequest request) {
        var ticket = (Reply.Ticket) answer(leader(), new Request.GetTicket(0));
        return new Request.Ticketed(request, ticket.takeover(), ticket.number());
    }

    @Test
    void aTableThatARestoreReplacedTakesNoUpdateAndItsReadersAreTold() {
        Catalog own = state.job().catalog();
        var backup = new Catalog(1, List.of(own.tables().getFirst()), List.of());
        assertThat(answer(leader(), new AdminRequest.RestoreJob(0, LedgerJob.version(1), backup)))
                .isInstanceOf(Reply.Done.class);
        Server owner = owner(partition(ACCOUNT));

        byte[] delete = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        assertRefused(
                answer(owner, new Request.Update(0, 0, 1, 1, Request.Update.CALLER_KEY, delete)), Refusal.NOT_OWNER);
        var read = (Reply.Row)
                answer(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), state.committed(), false, 1000));
        assertThat(read.catalogVersion())
                .as("by which a reader notices the restore")
                .isGreaterThan(own.version());
    }

    @Test
    void aRestoreCannotBeginOnceAnotherHasBegunToLoad() {
        Catalog own = state.job().catalog();
        var mark = new Request.Produce(
                0,
                0,
                own.sourceIndex(Catalog.LETTER_SOURCE),
                Restoring.STREAM_PREFIX + "id-LOADED",
                0,
                1,
                0,
                new byte[0]);
        assertThat(answer(leader(), mark)).isInstanceOf(Reply.Committed.class);
        assertRefused(answer(leader(), new AdminRequest.RestoreJob(0, LedgerJob.version(1), own)), Refusal.INVALID);
    }

    @Test
    void everyRequestOfAnotherClustersClientIsRefused() {
        List<Reply> replies = new ArrayList<>();
        Caller outliving = new RecordingCaller(replies) {
            @Override
            public long cluster() {
                return state.cluster() + 1;
            }
        };
        List<Request> requests = List.of(
                new Request.GetMap(0),
                new Request.Sync(0, 1000),
                new Request.Pin(0, 1, 0, 1000),
                new AdminRequest.Deploy(0, NEW_JOB));

        requests.forEach(
                request -> Objects.requireNonNull(leader().incarnation()).node().handle(request, outliving));
        within(10, () -> replies.size() == requests.size());

        replies.forEach(reply -> assertRefused(reply, Refusal.OTHER_CLUSTER));
    }

    private static void assertRefused(Reply reply, Refusal reason) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(reason));
    }
}
