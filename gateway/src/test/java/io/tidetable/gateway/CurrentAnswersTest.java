package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A port answers by what is current, whatever its client has cached and whichever owner it still reaches. */
class CurrentAnswersTest {
    private static final String EVENTS = "/v1/sources/events/events?stream=s&offset=0";
    private static final String WITH_COUPON = "{\"viewer\": \"a\", \"coupon\": 5}";

    @AutoClose
    private final TestGateway gateway =
            new TestGateway(Accounts.openOnLoopback().with(new Account("reader", Set.of(Right.READ)), "secret"));

    CurrentAnswersTest() throws IOException {}

    @Test
    void anEventWithAFieldThatADeployAddedIsTaken() {
        assertThat(gateway.post(EVENTS, WITH_COUPON).status()).isEqualTo(400);
        var coupon = new Catalog.Field("coupon", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
        List<Catalog.Field> fields = Stream.concat(
                        FakeNode.CATALOG.sources().getFirst().fields().stream(), Stream.of(coupon))
                .toList();

        gateway.node.catalog =
                new Catalog(2, FakeNode.CATALOG.tables(), List.of(new Catalog.Source("events", fields, true)));

        assertThat(gateway.post(EVENTS, WITH_COUPON).status()).isEqualTo(200);
    }

    /** Until a deploy has ended, the node that takes a post may know of it before the one that gives the map. */
    @Test
    void aPostThatMeetsADeployWaitsForItsCatalog() {
        assertThat(gateway.post(EVENTS, "{\"viewer\": \"a\"}").status()).isEqualTo(200);
        AtomicInteger oldMaps = new AtomicInteger(3);
        gateway.node.interceptor = request -> {
            if (request instanceof Request.GetMap && oldMaps.getAndDecrement() == 0)
                gateway.node.catalog = new Catalog(2, FakeNode.CATALOG.tables(), FakeNode.CATALOG.sources());
            return request instanceof Request.Produce batch
                            && batch.options().packing().catalogVersion() == 1
                    ? new Reply.Refused(batch.id(), Refusal.INVALID, "changed", RefusalDetail.JOB_CHANGED)
                    : null;
        };

        assertThat(gateway.post(EVENTS.replace("offset=0", "offset=1"), "{\"viewer\": \"b\"}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aNodeThatIsCutOffPassesNoWriteOn() throws IOException {
        gateway.node.cutOff = true;

        assertThat(gateway.post("/v1/tables/viewers/rows/a", "{\"add\": {\"views\": 1}}", "Idempotency-Key", "1")
                        .status())
                .isEqualTo(503);
        assertThat(gateway.post(EVENTS, "{\"viewer\": \"a\"}").status()).isEqualTo(503);
        assertThat(TestGateway.talk(gateway.respPort(), "TT.UPDATE viewers:a 1 SET views 3\r\n"))
                .startsWith("-UNAVAILABLE");
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
        assertThat(gateway.node.received(Request.Produce.class)).isEmpty();
    }

    @Test
    void anAccountThatOnlyReadsGetsNoStaleRowFromAnOwnerThatIsCutOff() throws IOException {
        String read = "AUTH reader secret\r\nHGET viewers:a _stale\r\n";
        gateway.node.stale = true;
        assertThat(TestGateway.talk(gateway.respPort(), read)).contains("true");

        gateway.node.cutOff = true;

        assertThat(TestGateway.talk(gateway.respPort(), read)).contains("-UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "AUTH reader secret\r\n"})
    void afterReadOnlyANodeWithoutAQuorumGivesNoRows(String login) throws IOException {
        gateway.node.stale = true;
        gateway.node.cutOff = true;

        assertThat(TestGateway.talk(gateway.respPort(), login + "READONLY\r\nHGET viewers:a _stale\r\n"))
                .contains("-UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "AUTH reader secret\r\n"})
    void afterReadOnlyANodeWithAQuorumTakesNoRowFromAnOwnerThatIsCutOff(String login) throws IOException {
        gateway.node.stale = true;
        gateway.node.cutOffAsOwner = true;

        assertThat(TestGateway.talk(gateway.respPort(), login + "READONLY\r\nHGET viewers:a _stale\r\n"))
                .contains("-UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "AUTH reader secret\r\n"})
    void afterReadOnlyANodeThatWasPassedOverReadsFromTheOwnerThatReplacedIt(String login) throws IOException {
        try (FakeNode successor = new FakeNode();
                Socket socket = TestGateway.open(gateway.respPort())) {
            gateway.node.interceptor = request -> request instanceof Request.GetMap ? map(request, successor, 0) : null;
            successor.interceptor = gateway.node.interceptor;
            var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            socket.getOutputStream()
                    .write((login + "READONLY\r\nEXISTS viewers:a\r\n").getBytes(StandardCharsets.UTF_8));
            assertThat(replies.lines().filter(line -> !line.equals("+OK")).findFirst())
                    .contains(":0");

            cutOffFrom(successor);
            successor.interceptor = request -> request instanceof Request.GetMap ? map(request, successor, 1) : null;
            socket.getOutputStream().write("HGET viewers:a _stale\r\n".getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();

            assertThat(replies.lines()).containsExactly("$5", "false");
        }
    }

    @Test
    void afterReadOnlyANodeGivesNoRowsIfTheOthersHaveNoQuorumEither() throws IOException {
        try (FakeNode other = new FakeNode()) {
            cutOffFrom(other);
            other.interceptor = gateway.node.interceptor;

            assertThat(TestGateway.talk(gateway.respPort(), "READONLY\r\nHGET viewers:a _stale\r\n"))
                    .contains("-UNAVAILABLE");
        }
    }

    /** The port's node has lost its lease, and its last map names itself as the owner. */
    private void cutOffFrom(FakeNode other) {
        gateway.node.interceptor = request -> request instanceof Request.GetMap ? map(request, other, 0, true) : null;
        gateway.node.stale = true;
        gateway.node.cutOff = true;
    }

    private Reply.ClusterMap map(Request request, FakeNode other, int owner) {
        return map(request, other, owner, false);
    }

    private Reply.ClusterMap map(Request request, FakeNode other, int owner, boolean cutOff) {
        var nodes =
                List.of(new Reply.Endpoint("n0", gateway.node.address()), new Reply.Endpoint("n1", other.address()));
        return new Reply.ClusterMap(
                request.id(),
                FakeNode.CLUSTER,
                1 + owner,
                1,
                500,
                nodes,
                List.of(owner),
                FakeNode.CATALOG,
                cutOff,
                JobDirectory.EMPTY,
                Reply.Withheld.NOTHING);
    }
}
