package io.tidetable.node.port.released;

import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/** The three deploy requests of release 0.6.0. Each has become a {@link Deployment}. */
sealed interface RetiredDeploy {
    long id();

    Deployment deployment();

    /** What follows the tag of a {@link Request.Ticketed}. That release's client sends every deploy with a ticket. */
    record WithTicket(RetiredDeploy deploy, long takeover, long number) {
        Request current() {
            return new Request.Ticketed(new AdminRequest.Deploy(deploy.id(), deploy.deployment()), takeover, number);
        }
    }

    @Tag(0x5d07)
    record Deploy(long id, JobSpec job) implements RetiredDeploy {
        @Override
        public Deployment deployment() {
            return Deployment.of(job);
        }
    }

    @Tag(0x6b08)
    record DeployDropping(long id, JobSpec job, List<String> dropped) implements RetiredDeploy {
        @Override
        public Deployment deployment() {
            return Deployment.of(job).withoutParameters(dropped);
        }
    }

    @Tag(0x19da)
    record ChangeParameters(long id, List<JobSpec.Parameter> parameters, List<String> dropped, int version)
            implements RetiredDeploy {
        @Override
        public Deployment deployment() {
            return Deployment.ofParameters(parameters)
                    .withoutParameters(dropped)
                    .basedOn(version);
        }
    }
}
