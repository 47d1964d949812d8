package io.tidetable.kafka.record;

/** A record cannot be decoded, and a dead letter would keep only its start. The message is advice for the operator. */
@SuppressWarnings("serial")
public final class OversizedRecord extends RuntimeException {
    OversizedRecord(String message) {
        super(message);
    }
}
