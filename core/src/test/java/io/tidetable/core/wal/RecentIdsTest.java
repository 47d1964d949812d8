package io.tidetable.core.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
    private record Id(long birth, int hash) {}

    @Test
    void itNeverDeniesAnIdThatWasAddedAndDeniesMostOthers() {
        var recent = new RecentIds();
        var random = new SplittableRandom(1);
        List<Id> added = new ArrayList<>();
        int denied = 0;
        for (int i = 0; i < 100_000; i++) {
            long epoch = 100L + i / 500;
            var id = new Id(epoch + (i % 1000 == 0 ? random.nextInt(-100, 10) : -random.nextInt(3)), random.nextInt());
            if (recent.surelyLacks(id.birth, id.hash)) denied++;
            recent.add(id.birth, id.hash);
            added.add(id);

            Id again = added.get(i - random.nextInt(Math.min(added.size(), 25_000)));
            assertThat(recent.surelyLacks(again.birth, again.hash)).isFalse();
        }
        assertThat(denied).isGreaterThan(99_000);
    }
}
