package io.tidetable.gateway.request;

import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Refusal;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error as callers are told it. Only {@link Kind#UNKNOWN} leaves open whether the request changed anything. */
public final class Failure extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

    /** Each with its HTTP status, and its prefix in the Redis protocol. */
    public enum Kind {
        INVALID(400, "ERR"),
        KEY_REQUIRED(400, "ERR"),
        OTHER_CLUSTER(400, "ERR"),
        UNAUTHENTICATED(401, "NOAUTH"),
        WRONG_CREDENTIALS(401, "WRONGPASS"),
        FORBIDDEN(403, "NOPERM"),
        NOT_FOUND(404, "ERR"),
        METHOD_NOT_ALLOWED(405, "ERR"),
        CONFLICT(409, "ERR"),
        CURSOR_EXPIRED(410, "ERR"),
        UNMET_CONDITION(412, "UNMET"),
        TOO_LARGE(413, "ERR"),
        ID_REUSED(422, "IDREUSED"),
        KEY_EXPIRED(422, "IDEXPIRED"),
        LATE(422, "ERR"),
        LEAP(422, "ERR"),
        UNCOMPARED(422, "ERR"),
        INTERNAL(500, "ERR"),
        UNAVAILABLE(503, "UNAVAILABLE"),
        BUSY(503, "OVERLOADED"),
        STALE(503, "STALE"),
        UNKNOWN(504, "UNKNOWN");

        private final int status;
        private final String prefix;

        Kind(int status, String prefix) {
            this.status = status;
            this.prefix = prefix;
        }

        public Failure because(String message) {
            return new Failure(this, message, null);
        }

        public int status() {
            return status;
        }

        public String prefix() {
            return prefix;
        }

        public String code() {
            return this == UNKNOWN ? "outcome_unknown" : name().toLowerCase(Locale.ROOT);
        }
    }

    private final Kind kind;

    private Failure(Kind kind, @Nullable String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.kind = kind;
    }

    /** A write that fails in a way that nobody foresaw may have been sent, so its outcome is unknown. */
    public static Failure of(Throwable error, Operation operation) {
        Throwable cause = Futures.cause(error);
        return switch (cause) {
            case Failure failure -> failure;
            case ConflictException _ -> new Failure(Kind.CONFLICT, cause.getMessage(), cause);
            case RefusedException refused
            when refused.reason() == Refusal.LATE ->
                Kind.LATE.because(cause.getMessage()
                        + ". Send the post again with &accept=late to have its late events kept as dead letters");
            case RefusedException refused
            when refused.reason() == Refusal.LEAP ->
                Kind.LEAP.because(cause.getMessage()
                        + ". Mend the dates, or send the post again with &accept=leap if the leap is real");
            case RefusedException refused -> new Failure(kindOf(refused.reason()), cause.getMessage(), cause);
            case OutcomeUnknownException _ -> new Failure(Kind.UNKNOWN, cause.getMessage(), cause);
            default -> {
                LOG.error("a request failed unexpectedly", cause);
                yield new Failure(operation.writes() ? Kind.UNKNOWN : Kind.INTERNAL, "see this node's log", cause);
            }
        };
    }

    /** Throw this inside a future's stage, which would otherwise wrap the failure and pay for a stack trace. */
    public CompletionException wrapped() {
        return new CompletionException(message(), this) {
            @Override
            public synchronized Throwable fillInStackTrace() {
                return this;
            }
        };
    }

    public Kind kind() {
        return kind;
    }

    public String message() {
        return String.valueOf(getMessage());
    }

    private static Kind kindOf(Refusal refusal) {
        return switch (refusal) {
            case INVALID -> Kind.INVALID;
            case ID_REUSED -> Kind.ID_REUSED;
            case KEY_EXPIRED -> Kind.KEY_EXPIRED;
            case UNMET_CONDITION -> Kind.UNMET_CONDITION;
            case OTHER_CLUSTER -> Kind.OTHER_CLUSTER;
            case UNAUTHENTICATED -> Kind.UNAUTHENTICATED;
            case FORBIDDEN -> Kind.FORBIDDEN;
            case LATE -> Kind.LATE;
            case LEAP -> Kind.LEAP;
            case BUSY -> Kind.BUSY;
            case NOT_OWNER, UNAVAILABLE, EPOCH_GONE -> Kind.UNAVAILABLE;
        };
    }
}
