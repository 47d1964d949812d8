package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R16: a lease that comes by another way than the commit before it does not count until that commit has come too. */
class OvertakingLeaseTest extends DeputiesScript {
    /** The long interval keeps the epoch before fresh, so that only the read lease can mark it. */
    OvertakingLeaseTest() {
        super(2000, 4);
    }

    @Test
    void anOwnerThatHasMissedACommitMarksItsReadsOnceThatCommitHasSpread() {
        serve();
        load();
        // A voter's leases come by its own link.
        Ledger.Key key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> new Ledger.Key(Ledger.ACCOUNTS, "a" + number))
                .filter(each -> !world.control.voters().contains(owner(partition(each))))
                .findFirst()
                .orElseThrow();
        Server owner = owner(partition(key));
        // The next tick then follows the commit at once, and other deputies carry the leases.
        untilSent(ToController.Prepared.class, () -> world.control.stall(1100 * MILLI));
        List<Server> deputies = deputiesOf(owner);
        untilSent(ToMember.Decided.class, () -> {
            world.network.cut(leader(), owner);
            for (Server deputy : deputies) if (!deputy.equals(owner)) world.network.cut(deputy, owner);
        });
        long epoch = state.committed();

        assertThat(answer(leader(), new Request.AwaitEpoch(0, epoch, 5000))).isInstanceOf(Reply.AtEpoch.class);

        assertThat(deputiesOf(owner)).doesNotContainAnyElementsOf(deputies);
        assertThat(answer(owner, new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 0)))
                .isInstanceOfSatisfying(Reply.Row.class, row -> {
                    assertThat(row.epoch()).isLessThan(epoch);
                    assertThat(row.stale()).isTrue();
                });
    }
}
