package io.tidetable.wire.view;

/**
 * One line of the status. A program goes by the code and the severity, since the text is for people and may change.
 *
 * @param text what is wrong or being waited for, and what to do
 */
public record Problem(Code code, Severity severity, String text) {
    /** The status lists problems in this order. */
    public enum Severity {
        /** The cluster is not healthy. */
        FAULT,
        /** Something went wrong on a node, and has been mended. */
        NOTICE,
        /** It may show a mistake, or may be as intended. */
        NOTE
    }

    /** A new constant goes last. */
    public enum Code {
        NO_CONTROLLER,
        AWAITED_NODES,
        TOO_FEW_NODES,
        STUCK_DRAIN,
        VOTERS,
        RECOVERING,
        SHORT_OF_COPIES,
        STALE,
        STALLED_LINK,
        UNFIT_NODE,
        OVERDUE_EPOCH,
        MEMORY_FULL,
        INPUT_HELD,
        LATE_EVENTS,
        CLOCK_BEHIND,
        CLOCK_AHEAD,
        TIMERS,
        UNDATED_CHANGES,
        RESTORE,
        ERASURE,
        JOB,
        PARTITION,
        UPDATE_LOG,
        DISK_DAMAGE,
        KAFKA_SOURCE,
        KAFKA_SINK,
        FULL_PORT,
        JOB_PROCESS,
        FEED,
        SILENT_PRODUCER,
        FAILING_STAGE,
        BACKFILL,
        SPILL;

        public Problem fault(String text) {
            return new Problem(this, Severity.FAULT, text);
        }

        public Problem notice(String text) {
            return new Problem(this, Severity.NOTICE, text);
        }

        public Problem note(String text) {
            return new Problem(this, Severity.NOTE, text);
        }
    }

    /** A note is about the job, so all nodes give the same one, and it does not name the node. */
    public Problem reportedBy(String node) {
        return severity == Severity.NOTE ? this : new Problem(code, severity, node + ": " + text);
    }

    /** As {@link io.tidetable.wire.Status#problems} has it. */
    public String line() {
        return severity == Severity.NOTE ? "note: " + text : text;
    }
}
