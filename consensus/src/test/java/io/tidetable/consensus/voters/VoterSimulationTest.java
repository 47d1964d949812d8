package io.tidetable.consensus.voters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The real voter protocol under seeded faults. {@code -Dseeds=N -DfirstSeed=S} runs other seeds. */
final class VoterSimulationTest {
    @Test
    void noCommittedRecordIsLostAndTheGroupRecovers() {
        long first = Long.getLong("firstSeed", 0);
        List<String> failures = LongStream.range(first, first + Long.getLong("seeds", 100))
                .parallel()
                .mapToObj(VoterSimulationTest::failure)
                .flatMap(Optional::stream)
                .toList();
        assertThat(failures.stream().limit(5))
                .as("%d seeds failed", failures.size())
                .isEmpty();
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(new Ordeal(7).run()).isNotEmpty().isEqualTo(new Ordeal(7).run());
    }

    @Test
    void aPartitionAloneNeverCausesAQuorumRecovery() {
        World world = new World(1, 5);
        world.machines.forEach(world::start);
        world.run(10_000);
        for (ModelMachine from : world.machines)
            world.machines.forEach(to -> world.cutLinks.add(List.of(from.address, to.address)));
        world.run(600_000);
        int before = world.history().size();
        world.cutLinks.clear();
        world.run(10_000);

        assertThat(world.history()).hasSizeGreaterThan(before);
        assertThat(world.machines)
                .allMatch(machine -> machine.disk.ledger().known().quorumId() == 1);
    }

    private static Optional<String> failure(long seed) {
        try {
            new Ordeal(seed).run();
            return Optional.empty();
        } catch (AssertionError | RuntimeException e) {
            return Optional.of("seed " + seed + ": " + e);
        }
    }
}
