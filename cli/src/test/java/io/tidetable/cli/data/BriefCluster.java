package io.tidetable.cli.data;

import io.tidetable.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Starts a cluster that lives for a few commands. Starting five JVMs is most of such a test, and the optimising compiler takes a
 * third of that for code that never runs hot, so these nodes do without it.
 */
final class BriefCluster {
    private BriefCluster() {}

    static LocalCluster start(Path dir, LocalCluster.Options options) throws IOException {
        return LocalCluster.start(dir, options, List.of("env", "JDK_JAVA_OPTIONS=-XX:TieredStopAtLevel=1"));
    }
}
