package io.tidetable.peer.job;

import io.tidetable.peer.Input;
import io.tidetable.peer.Shards;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** Runs the Tidewater job in one Flink process. Arguments: shards, base port, folder for checkpoints. */
public final class PeerJob {
    private static final int REST_PORT = 4;
    private static final int BLOB_PORT = 5;

    private PeerJob() {}

    @SuppressWarnings("deprecation") // See EventSource.
    public static void main(String[] args) throws Exception {
        Shards shards = new Shards(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
        var flink =
                StreamExecutionEnvironment.createLocalEnvironment(shards.count(), settings(shards, Path.of(args[2])));
        var bytes = PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
        flink.addSource(new EventSource(shards), "events", bytes)
                .keyBy(Input::key, Types.STRING)
                .transform("by_viewer", bytes, new ViewerStage(shards))
                .keyBy(Input::key, Types.STRING)
                .transform("by_video", bytes, new VideoStage(shards))
                .sinkTo(new DiscardingSink<>());
        flink.execute("tidewater");
    }

    private static Configuration settings(Shards shards, Path folder) {
        Map<String, String> settings = new HashMap<>();
        for (String name : List.of(
                "rest.address",
                "rest.bind-address",
                "jobmanager.rpc.address",
                "jobmanager.bind-host",
                "taskmanager.host",
                "taskmanager.bind-host")) settings.put(name, Shards.HOST);
        settings.put("rest.bind-port", Integer.toString(shards.port(0, REST_PORT)));
        settings.put("blob.server.port", Integer.toString(shards.port(0, BLOB_PORT)));
        settings.put("security.delegation.tokens.enabled", "false");
        settings.put("io.tmp.dirs", folder.toString());
        settings.put("pipeline.max-parallelism", Integer.toString(Shards.KEY_GROUPS));
        settings.put("pipeline.object-reuse", "true");
        settings.put("pipeline.generic-types", "false");
        settings.put("execution.buffer-timeout.interval", "20 ms");
        settings.put("state.backend.type", "hashmap");
        settings.put("state.changelog.enabled", "true");
        settings.put("state.changelog.storage", "filesystem");
        settings.put(
                "state.changelog.dstl.dfs.base-path",
                folder.resolve("changelog").toUri().toString());
        // A run of three minutes then takes in one full snapshot of every key, as the method demands.
        settings.put("state.changelog.periodic-materialize.interval", "3 min");
        // After its default second, a slow upload would be started again, and three of those fail the job.
        settings.put("state.changelog.dstl.dfs.upload.timeout", "30 s");
        settings.put("execution.checkpointing.mode", "EXACTLY_ONCE");
        settings.put("execution.checkpointing.interval", "5 s");
        settings.put(
                "execution.checkpointing.dir",
                folder.resolve("checkpoints").toUri().toString());
        // The sockets cannot be rewound, so a restart would give wrong rows.
        settings.put("restart-strategy.type", "none");
        return Configuration.fromMap(settings);
    }
}
