import io.netty.handler.ssl.OpenSsl;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Lane;
import io.tidetable.node.Station;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.security.Tls;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Processor time that one link takes per gigabyte, both ends together, in messages of 1 MiB over loopback. After `mvn package`:
 *
 * <pre>java @bin/node.options -cp 'cli/target/lib/*:node/target/test-classes' experiments/link-cost/LinkCost.java [SECRETS]</pre>
 *
 * A secrets folder turns TLS on. -Dio.netty.handler.ssl.noOpenSsl=true selects the JDK's.
 */
public final class LinkCost {
    private static final int MESSAGES = 2048;
    private static final int AHEAD = 16;

    public static void main(String[] args) throws Exception {
        Station.Setup setup = new Station.Setup();
        if (args.length > 0) setup.tls = Optional.of(Tls.load(new SecretsFolder(Path.of(args[0]))));
        String name = args.length == 0 ? "plain" : OpenSsl.isAvailable() ? "BoringSSL" : "JDK";
        Envelope message = new Envelope(0, new ToRunner.Shuffle(0, 0, new byte[1 << 20]));
        try (Station sender = new Station(setup);
                Station receiver = new Station(setup)) {
            for (int round = 0; round < 5; round++) {
                long cpu = cpuNanos();
                long start = System.nanoTime();
                for (int i = 0; i < MESSAGES + AHEAD; i++) {
                    if (i < MESSAGES) sender.links.send(receiver.self, Lane.EPOCH, message);
                    if (i >= AHEAD) receiver.received.take();
                }
                double bytes = (double) MESSAGES * (1 << 20);
                System.out.printf(
                        "%s: %.2f s/GB, %.0f MB/s%n",
                        name, (cpuNanos() - cpu) / bytes, 1000 * bytes / (System.nanoTime() - start));
            }
        }
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
