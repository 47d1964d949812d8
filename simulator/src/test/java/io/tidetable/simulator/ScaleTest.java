package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.TrafficMeter.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** What events and updates cost in packets, acknowledgements included. Counts are for one epoch, of which there are four a second, or two with exact batches. */
class ScaleTest {
    private static final int BUSY_STREAMS = 1_000;

    @Test
    void fiveNodesTakeNoSecondHopAndGatherTheirStreamsBlocks() {
        Traffic five = traffic(5, 60, 100);
        assertThat(five.byKind()).doesNotContainKeys("Relayed", "Block", "Shuffle");
        assertThat(five.byKind().get("Blocks").messages()).isEqualTo(4);
    }

    @Test
    void aBusyOwnerSendsEachPeerOneAppendARound() {
        try (Scale scale = new Scale(new Scale.Shape(5, 60, 5, 100))) {
            scale.withEvents();
            double rounds = Math.ceil(250.0 / Tuning.DEFAULTS.updateLinger().toMillis());
            assertThat(scale.withUpdates().byKind().get("Append").messages()).isBetween(3.9 * rounds, 4.2 * rounds);
        }
    }

    @Test
    void aNodeAmongNinetySendsAtMost520PacketsASecondAndTheControllersWorkGrowsNoFasterThanTheNodes() {
        Traffic ninety;
        try (Scale scale = new Scale(new Scale.Shape(90, 1_024, BUSY_STREAMS, 20 * BUSY_STREAMS))) {
            ninety = scale.withEvents();
            // With no sharing it would be five, and TCP's acknowledgements.
            assertThat(scale.packetsPerUpdate(ninety, scale.withUpdates())).isLessThan(4.3);
        }
        assertPackets(ninety, 520 / 4);
        assertThat(ninety.packets()[89]).as("the controller").isLessThan(220);
        assertThat(ninety.byKind().get("Heartbeat").messages())
                .as("heartbeats that go alone")
                .isLessThan(0.65);

        Traffic thirty = traffic(30, 1_024, BUSY_STREAMS);
        double growth = 89.0 / 29;
        assertThat(ninety.controller().messages())
                .isLessThanOrEqualTo(growth * thirty.controller().messages());
        assertThat(ninety.controller().bytes())
                .isLessThanOrEqualTo(growth * thirty.controller().bytes());
    }

    /** That was the limit while epochs came twice a second. See journal/deputies.md. */
    @Test
    void expectedToFailANodeAmongNinetySendsAtMost300PacketsASecond() {
        Traffic ninety = traffic(90, 1_024, BUSY_STREAMS);

        assertThatThrownBy(() -> assertPackets(ninety, 300 / 4)).isInstanceOf(AssertionError.class);
    }

    @Test
    void withExactBatchesANodeAmongNinetySendsAtMost300PacketsASecond() {
        try (Scale scale = new Scale(new Scale.Shape(90, 1_024, BUSY_STREAMS, 20 * BUSY_STREAMS, true))) {
            assertPackets(scale.withEvents(), 300 / 2);
        }
    }

    /** Takes minutes, and gigabytes. */
    @Test
    @EnabledIfSystemProperty(named = "largeFleets", matches = "true")
    void packetsGrowLikeTheRootOfTheNodes() {
        assertPackets(traffic(300, 4_096, BUSY_STREAMS), 300);
        assertPackets(traffic(1_000, 4_096, BUSY_STREAMS), 600);
    }

    /** The controller's machine also talks to every node, and has a limit of its own. */
    private static void assertPackets(Traffic traffic, int most) {
        assertThat(traffic.meanPackets()).isLessThanOrEqualTo(most);
        assertThat(traffic.packets()[traffic.packets().length - 2]).isLessThanOrEqualTo(most);
    }

    private static Traffic traffic(int nodes, int partitions, int streams) {
        try (Scale scale = new Scale(new Scale.Shape(nodes, partitions, streams, 20 * streams))) {
            return scale.withEvents();
        }
    }
}
