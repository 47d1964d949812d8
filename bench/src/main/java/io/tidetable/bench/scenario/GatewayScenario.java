package io.tidetable.bench.scenario;

import io.netty.handler.ssl.SslContext;
import io.tidetable.bench.gateway.Dialect;
import io.tidetable.bench.gateway.GatewayLoad;
import io.tidetable.bench.gateway.HttpDialect;
import io.tidetable.bench.gateway.RespDialect;
import io.tidetable.bench.load.Plan;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.net.transport.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Reads through the nodes' gateways, beside the events and updates of 1x Tidewater. */
final class GatewayScenario {
    static final Scenario RESP = of("redis-reads", "the Redis protocol", RespDialect::new, 100_000, 64, Address::resp);

    /** HTTP clients do not pipeline, so they need more connections for a rate. */
    static final Scenario HTTP = of("http-reads", "HTTP", HttpDialect::new, 50_000, 256, Address::http);

    /** A few reads through the Java client stay, by which freshness is judged. */
    private static final int CHECKED_READS = 2000;

    private GatewayScenario() {}

    private static Scenario of(
            String name,
            String protocol,
            Function<Credentials, Dialect> dialect,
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
                    ClientOptions client = scratch.cluster().clientOptions();
                    Optional<SslContext> tls = Optional.ofNullable(client.tls());
                    Credentials login = tls.isPresent() ? client.credentials() : Credentials.NONE;
                    var shape = new GatewayLoad.Shape(
                            dialect.apply(login), perSecond, connections, plan.warmupSeconds(), plan.seconds());
                    stage.note(protocol + ": " + new GatewayLoad(shape, stage).run(gateways, tls));
                });
    }
}
