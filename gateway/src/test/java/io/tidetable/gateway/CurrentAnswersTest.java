package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.access.Account;
import io.tidetable.gateway.access.Accounts;
import io.tidetable.gateway.access.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import java.util.Set;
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

    @Test
    void aNodeThatIsCutOffPassesNoWriteOn() throws IOException {
        gateway.node.cutOff = true;

        assertThat(gateway.post("/v1/tables/viewers/rows/a", "{\"add\": {\"views\": 1}}")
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
    void afterReadOnlyANodeWithoutAQuorumGivesStaleRows(String login) throws IOException {
        gateway.node.stale = true;
        gateway.node.cutOff = true;

        assertThat(TestGateway.talk(gateway.respPort(), login + "READONLY\r\nHGET viewers:a _stale\r\n"))
                .endsWith("true\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "AUTH reader secret\r\n"})
    void afterReadOnlyANodeWithAQuorumTakesNoRowFromAnOwnerThatIsCutOff(String login) throws IOException {
        gateway.node.stale = true;
        gateway.node.cutOffAsOwner = true;

        assertThat(TestGateway.talk(gateway.respPort(), login + "READONLY\r\nHGET viewers:a _stale\r\n"))
                .contains("-UNAVAILABLE");
    }
}
