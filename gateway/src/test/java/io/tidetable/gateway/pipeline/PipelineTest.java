package io.tidetable.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.Budgets;
import io.tidetable.gateway.limits.FairShares;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Intake;
import io.tidetable.gateway.limits.Rounds;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.gateway.request.RequestMeters;
import io.tidetable.net.transport.Turns;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private static final int LARGE = GatewayLimits.SMALL_REPLY_BYTES + 1;

    private final Budgets budgets = new Budgets(
            new Budget(100),
            new Budget(0),
            new Budget(2L * LARGE),
            new Budget(0),
            new Budget(5),
            new Budget(0),
            new Budget(0),
            new Budget(0),
            new Budgets(GatewayLimits.Memory.USUAL, () -> JobDirectory.EMPTY).jobs());
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Intake intake = new Intake(
            budgets.pipelined(),
            new Rounds(ImmediateEventExecutor.INSTANCE, new AtOnce(), () -> 0),
            new FairShares(Runnable::run, new AtOnce(), () -> 0).newShare());
    private final EmbeddedChannel channel = new EmbeddedChannel(
            intake,
            new Pipeline(
                    intake,
                    new AtOnce(),
                    _ -> {},
                    budgets,
                    new RequestMeters(registry, RequestMeters.durations(registry), "test")));
    private final List<String> written = new ArrayList<>();
    private int begun;
    private int released;

    @Test
    void largeAnswersThatWaitTheirTurnFillTheirBudgetWithoutStoppingSmallOnes() {
        CompletableFuture<Answer> slow = submit();
        for (String name : List.of("a", "b", "c")) submit().complete(answer(name, LARGE));
        submit().complete(answer("small", 1));
        assertThat(written).isEmpty();

        slow.complete(answer("slow", 1));

        assertThat(written).containsExactly("slow", "a", "b", "busy", "small");
        assertThat(budgets.largeReplies().used()).isZero();
    }

    @Test
    void noMoreCallsStartOnceSmallAnswersThatWaitTheirTurnHaveFilledTheirBudget() {
        CompletableFuture<Answer> slow = submit();
        for (int i = 0; i < 20; i++) submit().complete(answer("small", 1));
        assertThat(begun).isEqualTo(1 + 5);

        slow.complete(answer("slow", 1));

        assertThat(written).hasSize(21).doesNotContain("busy");
        assertThat(budgets.waitingReplies().used()).isZero();
    }

    @Test
    void aConnectionGoesOnWhileOthersHoldTheBudgetForWaitingAnswers() {
        budgets.waitingReplies().take(5);

        for (String name : List.of("a", "b")) submit().complete(answer(name, 1));

        assertThat(written).containsExactly("a", "b");
    }

    @Test
    void aClosedConnectionGivesEverythingBackOnceItsCallsEnd() {
        CompletableFuture<Answer> slow = submit();
        submit().complete(answer("a", LARGE));

        channel.close().syncUninterruptibly();
        slow.complete(answer("slow", LARGE));

        assertThat(written).isEmpty();
        assertThat(released).isEqualTo(2);
        assertThat(List.of(budgets.largeReplies(), budgets.inFlight(), budgets.waitingReplies()))
                .allMatch(budget -> budget.used() == 0);
    }

    @Test
    void aClientWhoseRequestsAreDroppedIsNotResetWhileItStillWrites() {
        intake.dropTheRest(channel.pipeline().context(intake), new Intake.Farewell(new byte[] {1}));
        assertThat(channel.outboundMessages()).hasSize(1);
        assertThat(channel.isOpen()).isTrue();

        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        assertThat(channel.isOpen()).isFalse();
    }

    private static final class AtOnce implements Turns {
        @Override
        public long begin() {
            return 0;
        }

        @Override
        public void atEnd(Runnable task) {
            task.run();
        }
    }

    private Answer answer(String name, int sizeBytes) {
        return new Answer() {
            @Override
            public void write(ChannelHandlerContext context) {
                written.add(name);
            }

            @Override
            public int sizeBytes() {
                return sizeBytes;
            }
        };
    }

    private CompletableFuture<Answer> submit() {
        CompletableFuture<Answer> outcome = new CompletableFuture<>();
        channel.pipeline().context(intake).fireChannelRead(new Call() {
            @Override
            public Footprint footprint() {
                return Footprint.NOTHING;
            }

            @Override
            public Operation operation() {
                return Operation.READ;
            }

            @Override
            public CompletableFuture<Answer> start() {
                begun++;
                return outcome;
            }

            @Override
            public Answer failed(Failure failure) {
                return answer(failure.kind().code(), 1);
            }

            @Override
            public void release() {
                released++;
            }
        });
        return outcome;
    }
}
