package io.tidetable.cli.bench;

import io.tidetable.bench.gateway.Dialect;
import io.tidetable.bench.gateway.GatewayLoad;
import io.tidetable.bench.load.Plan;
import io.tidetable.node.net.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads through the nodes' gateways, beside the events and updates of 1x Tidewater. */
final class GatewayScenario {
    static final Scenario RESP = of("redis-reads", "the Redis protocol", Dialect.RESP, 100_000, 64, Address::resp);

    /** HTTP clients do not pipeline, so they need more connections for a rate. */
    static final Scenario HTTP = of("http-reads", "HTTP", Dialect.HTTP, 50_000, 256, Address::http);

    /** A few reads through the Java client stay, by which freshness and answers are judged. */
    private static final int CHECKED_READS = 2000;

    private GatewayScenario() {}

    private static Scenario of(
            String name,
            String protocol,
            Dialect dialect,
            int perSecond,
            int connections,
            UnaryOperator<Address> port) {
        return Scenario.of(
                        name,
                        "%,d reads a second come through %s, beside 1x events and updates."
                                .formatted(perSecond, protocol))
                .withLoad("scale", 1)
                .withLoad("reads", CHECKED_READS)
                .acting((stage, scratch) -> {
                    Plan plan = stage.workload().plan();
                    List<InetSocketAddress> gateways = scratch.cluster().nodes().stream()
                            .map(node -> port.apply(node.address()).resolve())
                            .toList();
                    var shape = new GatewayLoad.Shape(
                            dialect, perSecond, connections, plan.warmupSeconds(), plan.seconds());
                    stage.note(new GatewayLoad(shape, number -> stage.workload().read(1, number)).run(gateways));
                });
    }
}
