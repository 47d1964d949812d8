package io.tidetable.core.metadata.upgrade;

import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Release;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Refuses the commands of 0.6.0 that would report success here and do harm. Each is known by a request that only it sends. */
public final class ReleasedCommands {
    private static final String FILE_PREFIX = "file-";
    private static final Pattern FILE_STREAM = Pattern.compile(FILE_PREFIX + "[0-9a-f]{64}");

    private ReleasedCommands() {}

    public static Optional<Reply.Refused> refusal(Request request) {
        return switch (request instanceof Request.Ticketed ticketed ? ticketed.request() : request) {
            // The backup would lack the streams' states.
            case Request.ScanKeys _ -> refuse(request, "'backup'");
            // These two commands would make dead letters of what they sent.
            case AdminRequest.RestoreJob _, Request.RestoreStream _ -> refuse(request, "'restore'");
            case Request.Produce batch
            when batch.stream().startsWith(Catalog.RESEND_PREFIX) -> refuse(request, "'dead-letters resend'");
            // It would call a key gone while an output, a request id or a named job still held the key.
            case Request.GetPurge _, AdminRequest.Purge _ -> refuse(request, "'erase'");
            // It would call a node drained while a named job still had copies there.
            case AdminRequest.Drain drain when drain.draining() -> refuse(request, "'drain'");
            // It works its parameters out without the streams' states, so it could do nothing.
            case AdminRequest.Deploy deploy
            when deploy.deployment().basis() != Deployment.ANY_VERSION -> refuse(request, "'rewind'");
            default -> Optional.empty();
        };
    }

    /** Whether this is how {@code ingest} begins with a file: it asks for the stream that is named by the file's hash. */
    public static boolean asksForFile(Request.Produce batch) {
        return batch.from() == batch.to() && FILE_STREAM.matcher(batch.stream()).matches();
    }

    /** That {@code ingest} cannot see the files which this release's has taken, so it would apply them again. */
    public static Optional<Reply.Refused> refusalOfFile(Request.Produce question, List<StreamPosition> streams) {
        boolean anyRemembered = streams.stream()
                .anyMatch(position -> position.stream().source() == question.source()
                        && position.stream().name().startsWith(FILE_PREFIX)
                        && !position.state().isEmpty());
        return anyRemembered
                ? refuse(question, "'ingest', which does not know the files that the newer one has taken,")
                : Optional.empty();
    }

    private static Optional<Reply.Refused> refuse(Request request, String command) {
        return Optional.of(new Reply.Refused(
                request.id(),
                Refusal.INVALID,
                "this cluster runs Tidetable %s, and an earlier release's %s is refused: upgrade the command"
                        .formatted(Release.CURRENT, command)));
    }
}
