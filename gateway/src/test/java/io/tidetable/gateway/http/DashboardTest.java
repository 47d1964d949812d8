package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.OutsidePrograms;
import io.tidetable.gateway.Statuses;
import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

@OutsidePrograms.Needed
class DashboardTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Test
    void showsTheClusterWithUsersTextAsTextAndKeepsOtherPagesOut() throws Exception {
        try (TestGateway gateway = new TestGateway()) {
            gateway.node.status = Statuses.of(gateway.node.address(), List.of(MARKUP), MARKUP);
            gateway.update(
                    "/v1/tables/viewers/rows/%3Cimg%20src=x%20onerror=alert(1)%3E",
                    "{\"set\": {\"views\": 9007199254740993, \"note\": \"" + MARKUP + "\"}}");

            OutsidePrograms.run("node", "src/test/js/dashboard.js", String.valueOf(gateway.httpPort()), MARKUP);

            assertThat(gateway.node.received(Request.Update.class)).hasSize(1);
        }
    }
}
