package io.tidetable.gateway.resp;

import static io.tidetable.gateway.TestGateway.resp;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** P6 and P4 hold for pages as for rows. */
class StalePagesTest {
    private static final String SCAN = resp("SCAN", "0", "MATCH", "viewers:*");

    /** Its highest bit stands for table 1. */
    private static final long CURSOR_AT_EPOCH_1 = 1L << 52 | 1L << 38 | 5 << 4;

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    StalePagesTest() throws IOException {
        gateway.node.stale = true;
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Query query)) return null;
            return query.order() instanceof Request.Query.ByField
                    ? new Reply.Top(query.id(), 1, gateway.node.stale, 1, List.of())
                    : new Reply.Parts(
                            query.id(), List.of(new Reply.Part(new byte[0], Reply.Part.END)), gateway.node.stale);
        };
    }

    @Test
    void aListingHasItsOwnersMark() throws IOException {
        for (boolean stale : List.of(true, false)) {
            gateway.node.stale = stale;
            assertThat(gateway.get("/v1/tables/viewers/rows").body()).contains("\"stale\":" + stale);
            assertThat(talk(resp("TT.QUERY", "viewers"))).startsWith("*4\r\n:1\r\n:" + (stale ? 1 : 0));
        }
    }

    @Test
    void aScanDoesNotBeginAtAStaleEpoch() throws IOException {
        assertThat(talk(SCAN)).startsWith("-STALE");
        assertThat(talk(resp("READONLY") + SCAN)).startsWith("+OK\r\n-STALE");
        assertThat(talk(resp("SCAN", Long.toString(CURSOR_AT_EPOCH_1), "MATCH", "viewers:*")))
                .startsWith("*2");
    }

    @Test
    void onlyAQueryWithoutATokenNeedsAReadLease() throws IOException {
        String ordered = "/v1/tables/viewers/rows?order=views";
        gateway.get(ordered, "Tidetable-Session", gateway.get(ordered).header("Tidetable-Session"));
        talk(resp("TT.QUERY", "viewers", "ORDER", "views"));

        assertThat(gateway.node.received(Request.Query.class))
                .map(Request.Query::needsLease)
                .containsExactly(true, false, true);
    }

    private String talk(String commands) throws IOException {
        return TestGateway.talk(gateway.respPort(), commands);
    }
}
