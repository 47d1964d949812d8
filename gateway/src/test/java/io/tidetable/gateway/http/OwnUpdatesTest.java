package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4: a read without a token shows its account's acknowledged updates, of which only the owners know. */
class OwnUpdatesTest {
    private static final String ANN = "/v1/tables/viewers/rows/ann";
    private static final long STAMP = 50;

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    OwnUpdatesTest() throws IOException {}

    @Test
    void theOwnerIsAskedToWaitForTheAccountsUpdates() {
        gateway.get(ANN);
        gateway.post("/v1/read", "{\"keys\": [{\"table\": \"viewers\", \"key\": \"ann\"}]}");

        assertThat(gateway.node.received(Request.Read.class))
                .hasSize(2)
                .allMatch(read -> read.options().updates() == ReadOptions.Updates.OWN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",", ", ,"})
    void emptyTokensAreNoToken(String header) {
        gateway.get(ANN, "Tidetable-Session", header);
        gateway.get(ANN, "Tidetable-Session", header, "Tidetable-Session", header);

        assertThat(gateway.node.received(Request.Read.class))
                .hasSize(2)
                .allMatch(read -> read.options().updates() == ReadOptions.Updates.OWN);
    }

    @Test
    void aCallerWithATokenWaitsForNoOtherCallerOfItsAccount() {
        String token = gateway.update(ANN, "{\"delete\": true}").header("Tidetable-Session");
        gateway.get(ANN, "Tidetable-Session", token);

        assertThat(gateway.node.received(Request.Read.class))
                .singleElement()
                .matches(read -> read.options().equals(ReadOptions.PLAIN));
    }

    @Test
    void anOrderedQueryWaitsForAnEpochThatHoldsTheTablesUpdates() {
        gateway.node.interceptor = request -> switch (request) {
            case Request.GetEpoch get -> new Reply.AtEpoch(get.id(), STAMP);
            case Request.Query query -> new Reply.Top(query.id(), STAMP, false, 1, List.of());
            default -> null;
        };
        gateway.get("/v1/tables/viewers/rows?order=views");

        assertThat(gateway.node.received(Request.Query.class).getFirst().at())
                .isEqualTo(new Request.Query.Recent(STAMP, false));
    }

    @Test
    void anOwnerThatIsCutOffGivesStaleRowsOnlyToACallerWithAToken() {
        gateway.update(ANN, "{\"set\": {\"banned\": true}}");
        gateway.node.cutOffAsOwner = true;
        gateway.node.stale = true;

        var refused = gateway.get(ANN);
        var read = gateway.get(ANN, "Tidetable-Session", refused.header("Tidetable-Session"));

        assertThat(refused.status()).isEqualTo(503);
        assertThat(read.status()).isEqualTo(200);
        assertThat(read.json().get("stale").asBoolean()).isTrue();
    }
}
