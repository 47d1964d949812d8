package io.tidetable.bench.scenario;

/** The main job, with every read through the nodes' Redis or HTTP ports. */
final class GatewayScenario {
    static final Scenario RESP = Scenario.of(
                    "redis-reads", "Every read of 1x Tidewater comes through the Redis protocol.")
            .withLoad("scale", 1)
            .withLoad("redis-share", 1);

    static final Scenario HTTP = Scenario.of("http-reads", "Every read of 0.75x Tidewater comes through HTTP.")
            .withLoad("scale", 0.75)
            .withLoad("http-share", 1);

    private GatewayScenario() {}
}
