package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The control state keeps the jar of each version that some lineage names. */
class OldJarsTest extends Script {
    OldJarsTest() {
        super(Mode.FAULTS, withLargeFiles(5, 5));
    }

    private void deploy(int version, int jarBytes) {
        answer(leader(), move(version - 2));
        var job = new JobSpec(new byte[jarBytes], LedgerJob.version(version).parameters());
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(job))))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void noRecordOfTheControlLogHoldsMuchOfOne() {
        serve();
        List<Integer> sizes = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void proposed(byte[] record) {
                sizes.add(record.length);
                world.control.stall(50 * Timeline.MILLI);
            }
        });
        byte[] jar = new byte[3_000_000];
        new Random(1).nextBytes(jar);
        var large =
                new AdminRequest.Deploy(0, new JobSpec(jar, LedgerJob.version(2).parameters()));
        ask(follower(), large);
        world.timeline.runFor(Timeline.SECOND);
        world.control.confuse();
        world.timeline.runFor(Timeline.SECOND);

        List<Reply> deployed = ask(follower(), large);
        world.timeline.runFor(Timeline.SECOND / 2);
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        assertThat(deployed).as("epochs commit between the parts").isEmpty();
        world.control.snapshot();
        within(20, () -> !deployed.isEmpty());
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.version(4)));
        answer(leader(), large);
        answer(leader(), new AdminRequest.Pause(0, true));

        var stored = new ClusterState();
        stored.restore(world.control.snapshot());
        assertThat(stored.job().number()).isEqualTo(5);
        assertThat(stored.job().spec().jar()).isEqualTo(jar);
        assertThat(sizes).allMatch(bytes -> bytes < 100_000);
    }

    @Test
    void aJoiningNodeGetsThemInParts() {
        serve();
        deploy(2, 100_000);
        List<Integer> sizes = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToMember.State part)
                    sizes.add(part.part().bytes().length);
            }
        });
        Server restarted = follower();
        restarted.kill();
        restarted.start();
        within(20, restarted::ready);
        assertThat(sizes)
                .hasSizeGreaterThan(20)
                .allMatch(bytes -> bytes <= world.setup.tuning().chunkBytes());
    }

    @Test
    void checkpointsFreeThemSoonAfterADeploy() {
        serve();
        for (int version = 2; version <= 4; version++) deploy(version, 12 << 20);
        deploy(5, 0);

        within(10, () -> state.jobs().size() == 1);
    }
}
