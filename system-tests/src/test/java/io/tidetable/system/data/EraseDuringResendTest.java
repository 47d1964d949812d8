package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.cli.data.ResendCommand;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A resend has read its letters, and is held up just before it sends them. */
class EraseDuringResendTest extends LedgerCluster {
    @Test
    void itDoesNotBringBackAKeyThatIsErasedMeanwhile() throws IOException {
        makeLetters("ann", "bob");

        resendAfter(() -> run("erase", "totals", "ann", "--no-wait").json());

        assertThat(row("ann").isNull()).isTrue();
        assertThat(row("bob").get("sum").asInt()).isEqualTo(-1);
    }

    @Test
    void norOneWhoseLetterHadGoneBeforeTheErasure() throws IOException {
        makeLetters("cat");
        String letter = run("dead-letters", "list").json().at("/letters/0/key").asString();

        resendAfter(() -> {
            run("update", "dead_letters", letter, "--delete").json();
            run("erase", "totals", "cat", "--no-wait").json();
        });

        assertThat(row("cat").isNull()).isTrue();
    }

    private static void makeLetters(String... users) throws IOException {
        run("job", "deploy", "--param", "refunds=0").json();
        for (String user : users) run("ingest", file(payment(user, -1))).json();
        run("job", "deploy", "--param", "refunds=1").json();
    }

    private static void resendAfter(Runnable meanwhile) throws IOException {
        var resend = new ResendCommand();
        new CommandLine(resend).setOut(new PrintWriter(Writer.nullWriter())).parseArgs();
        AtomicBoolean held = new AtomicBoolean();
        try (Tidetable client = cluster.connect()) {
            resend.run((Tidetable) Proxy.newProxyInstance(
                    Tidetable.class.getClassLoader(), new Class<?>[] {Tidetable.class}, (_, method, arguments) -> {
                        boolean sendsLetters = method.getName().equals("send")
                                && arguments[3] instanceof EventBatch batch
                                && batch.count() > 0;
                        if (sendsLetters && !held.getAndSet(true)) meanwhile.run();
                        return method.invoke(client, arguments);
                    }));
        }
        assertThat(held).isTrue();
    }
}
