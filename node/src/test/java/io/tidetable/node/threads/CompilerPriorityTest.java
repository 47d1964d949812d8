package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerPriorityTest {
    private int lowered;
    private final CompilerPriority priority = new CompilerPriority(() -> lowered++);

    @Test
    void theCompilerIsLoweredOnceAndOnlyBusySecondsBringThatAbout() {
        review(3600, 0.01);
        review(29, 0.5);
        assertThat(lowered).isZero();
        review(100, 0.5);
        assertThat(lowered).isOne();
    }

    private void review(int seconds, double batchCores) {
        for (int second = 0; second < seconds; second++) priority.review(batchCores);
    }
}
