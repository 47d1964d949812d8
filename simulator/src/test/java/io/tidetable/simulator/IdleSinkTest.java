package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleSinkTest extends Script {
    IdleSinkTest() {
        super(Mode.FAULTS, Extra.NONE, IdleSinkTest::bans, setup(5, 5, 2, false));
    }

    private static void bans(JobBuilder job) {
        var verdicts = job.source("verdicts");
        var viewer = verdicts.key("viewer");
        var bans = job.output(job.parameter("bans_to", "bans"), Duration.ofMinutes(10));
        verdicts.sendTo(bans, (verdict, ban) -> ban.set(bans.key(), verdict, viewer));
    }

    @Test
    void droppingAnOutputThatHasASinkMustNameTheSink() {
        serve();
        assertThat(deploy("kafka.output-bans.topic", "bans")).isInstanceOf(Reply.Done.class);
        assertThat(deploy("bans_to", "all_bans"))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).endsWith("--drop sink:bans"));
        assertThat(deploy("bans_to", "all_bans", Duty.parse("sink:bans"))).isInstanceOf(Reply.Done.class);
        assertThat(deploy("bans_to", "all_bans")).as("a later deploy").isInstanceOf(Reply.Done.class);
    }

    private Reply deploy(String parameter, String value, Duty... dropped) {
        Deployment deployment = Deployment.ofParameters(List.of(new JobSpec.Parameter(parameter, value)));
        return answer(leader(), new AdminRequest.Deploy(0, deployment.dropping(List.of(dropped))));
    }
}
