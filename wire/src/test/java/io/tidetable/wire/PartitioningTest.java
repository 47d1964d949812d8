package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PartitioningTest {
    @Property
    void aKeysNewPartitionOverlapsItsOldOne(
            @ForAll long hash,
            @ForAll @IntRange(min = 1, max = 65536) int before,
            @ForAll @IntRange(min = 1, max = 65536) int now) {
        assertThat(Partitioning.overlapping(Partitioning.ofHash(hash, before), before, now))
                .contains(Partitioning.ofHash(hash, now))
                .hasSizeLessThanOrEqualTo(now / before + 2);
    }
}
