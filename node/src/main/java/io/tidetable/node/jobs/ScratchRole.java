package io.tidetable.node.jobs;

import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.view.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node of a rehearsal. It runs only code of the release, and has no gateway, parent or children. */
public final class ScratchRole implements ProcessRole {
    @Override
    public LoadGuard loadGuard() {
        return LoadGuard.NONE;
    }

    @Override
    public void check(NextVersion next) {
        throw new IllegalArgumentException("a rehearsal takes no deploy");
    }

    @Override
    public NameRegistry names() {
        return NameRegistry.NONE;
    }

    @Override
    public OtherJobs otherJobs() {
        return OtherJobs.NONE;
    }

    @Override
    public List<Sources.Posted> posted() {
        return List.of();
    }

    @Override
    public List<Problem> problems() {
        return List.of();
    }

    @Override
    public List<String> fullPorts() {
        return List.of();
    }

    @Override
    public Reply answer(Request.ForProcess request) {
        return new Reply.Refused(request.id(), Refusal.INVALID, "a rehearsal has no named jobs");
    }

    @Override
    public void leftRunning(CompletableFuture<?> idle) {}

    @Override
    public CompletableFuture<?> beginStop(boolean returning) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {}
}
