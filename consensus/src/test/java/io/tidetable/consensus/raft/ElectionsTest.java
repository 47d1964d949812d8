package io.tidetable.consensus.raft;

import static io.tidetable.consensus.raft.PlayedGroup.FOUNDERS;
import static io.tidetable.consensus.raft.PlayedGroup.LEADER;
import static io.tidetable.consensus.raft.PlayedGroup.RIVAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.net.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No peer ever answers here, so a follower gets past the trial vote only by skipping it. */
@Timeout(60)
class ElectionsTest {
    private final BlockingQueue<RequestVoteRequestProto> trials = new LinkedBlockingQueue<>();
    private final BlockingQueue<RequestVoteRequestProto> elections = new LinkedBlockingQueue<>();
    private final PlayedGroup group;

    ElectionsTest(@TempDir Path folder) throws IOException {
        group = new PlayedGroup(folder, (address, kind, body, _) -> {
            if (kind == Kind.VOTE) {
                var request = RequestVoteRequestProto.parseFrom(body);
                (request.getPreVote() ? trials : elections).add(request);
            }
            throw new IOException(address + " is silent");
        });
    }

    @AfterEach
    void stop() {
        group.voterServer.stop();
    }

    @Test
    void aFollowerWhoseLeaderIsGoneStandsWithoutATrialVote() throws Exception {
        RequestVoteRequestProto request = null;
        while (request == null) {
            group.append(2, FOUNDERS);
            group.voterServer.gone(LEADER.node());
            request = elections.poll(1, TimeUnit.SECONDS);
        }

        assertThat(request.getCandidateTerm()).isEqualTo(3);
    }

    @Test
    void silenceOrTheEndOfAnotherNodeLeadsOnlyToATrialVote() throws Exception {
        group.append(2, FOUNDERS);
        trials.clear();
        group.voterServer.gone(RIVAL.node());

        assertThat(trials.take().getCandidateTerm()).isEqualTo(2);
        assertThat(elections).isEmpty();
    }
}
