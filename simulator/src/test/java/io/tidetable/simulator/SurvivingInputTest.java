package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R2: routed input outlasts a change of owners, and each event is still folded once, by its partition's present owner. */
class SurvivingInputTest extends Script {
    private static final int ACCOUNTS = 200;

    private final Set<Long> attempts = new HashSet<>();
    private final List<ToExecutor.Amendment> amendments = new ArrayList<>();
    private final List<List<Reply>> replies = new ArrayList<>();
    private long sentBytes;
    private Server reader;
    private Server victim;
    private Server bystander;

    SurvivingInputTest() {
        super(Mode.FAULTS, setup(9, 36, 2, false));
    }

    @BeforeEach
    void begin() {
        serve();
        world.timeline.runFor(6 * SECOND);
        List<Server> others =
                world.servers.stream().filter(node -> !node.equals(leader())).toList();
        reader = others.get(0);
        victim = others.get(1);
        bystander = others.get(2);
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                switch (message) {
                    case ToExecutor.Block block -> count(block.origin(), block.records().length);
                    case ToExecutor.Blocks blocks -> {
                        blocks.large().forEach(block -> sent(from, to, block));
                        blocks.parcels()
                                .forEach(sent ->
                                        count(sent.origin(), sent.parcel().bytes()));
                    }
                    case ToExecutor.Amendment amendment -> {
                        amendments.add(amendment);
                        sentBytes += amendment.gained().length;
                    }
                    default -> {}
                }
            }
        });
    }

    private void count(ToExecutor.Origin origin, long bytes) {
        attempts.add(origin.attempt());
        sentBytes += bytes;
    }

    @Test
    void afterADeathInTheOpenEpochOnlyTheLostOwnersInputIsSentAgain() {
        sendToEachAccount();
        untilSent(ToExecutor.Shuffles.class, victim::kill);
        long firstBytes = sentBytes;

        checkEachWasFoldedOnce();

        assertThat(state.member(victim.name)).isNull();
        assertThat(attempts).hasSize(1);
        assertThat(sentBytes - firstBytes).isBetween(1L, firstBytes / 3);
    }

    @Test
    void anOwnerWaitsForWhatItHasGained() {
        sendToEachAccount();
        untilSent(ToExecutor.Shuffles.class, victim::kill);
        // Through a relay that is not delayed, such an owner hears of the attempt before it has the amendment.
        for (Server owner : world.servers)
            if (owner.index % 2 == 0) world.network.delay(reader, owner, TrafficClass.EPOCH, 150 * MILLI);

        checkEachWasFoldedOnce();

        assertThat(attempts).hasSize(1);
    }

    @Test
    void aBlockThatIsOnItsWayAtTheChangeStillCounts() {
        world.network.delay(reader, bystander, TrafficClass.EPOCH, 300 * MILLI);
        sendToEachAccount();
        untilSent(ToExecutor.Block.class, victim::kill);

        checkEachWasFoldedOnce();

        assertThat(attempts).hasSize(1);
    }

    @Test
    void inputOutlastsTwoDeathsInARow() {
        sendToEachAccount();
        untilSent(ToExecutor.Shuffles.class, victim::kill);
        untilSent(ToExecutor.Amendment.class, bystander::kill);

        checkEachWasFoldedOnce();

        assertThat(attempts).hasSize(1);
    }

    @Test
    void anOwnerThatIsDrainedFoldsOnlyWhatItStillOwns() {
        ask(leader(), new AdminRequest.Drain(0, victim.name, true));
        while (owned(victim) > 0) {
            sendToEachAccount();
            world.timeline.runFor(100 * MILLI);
        }

        checkEachWasFoldedOnce();

        assertThat(amendments).anyMatch(amendment -> amendment.gained().length > 0);
    }

    @Test
    void aDeployVoidsWhatTheJobBeforeHasRouted() {
        List<Reply> deployed = ask(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2)));
        while (deployed.isEmpty()) {
            sendToEachAccount();
            world.timeline.runFor(2 * MILLI);
        }

        checkEachWasFoldedOnce();

        assertThat(deployed.getFirst()).isInstanceOf(Reply.Done.class);
        assertThat(amendments).isEmpty();
    }

    private void sendToEachAccount() {
        long from = (long) replies.size() * ACCOUNTS;
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < ACCOUNTS; i++)
            events.writeBytes(Ledger.event("e" + (from + i), account(i), new Ledger.Key(Ledger.TARGETS, "t" + i), 2));
        replies.add(produce(
                reader,
                new Request.Produce(
                        0, 0, move(0).source(), "s", from, from + ACCOUNTS, ACCOUNTS, events.toByteArray())));
    }

    private void checkEachWasFoldedOnce() {
        within(10, () -> replies.stream().noneMatch(List::isEmpty));
        assertThat(replies).allMatch(answers -> answers.getFirst() instanceof Reply.Committed);
        world.timeline.runFor(SECOND);
        for (int i = 0; i < ACCOUNTS; i++) {
            byte[] row = ((Reply.Row) read(account(i), state.committed())).row();
            assertThat(Ledger.row(row, 0, row.length)[Ledger.COUNT]).isEqualTo(replies.size());
        }
    }

    private static Ledger.Key account(int number) {
        return new Ledger.Key(Ledger.ACCOUNTS, "a" + number);
    }
}
