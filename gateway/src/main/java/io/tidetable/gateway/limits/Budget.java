package io.tidetable.gateway.limits;

import java.util.concurrent.atomic.AtomicLong;

/** A limited amount of something, shared between threads. */
public final class Budget {
    private final long limit;
    private final AtomicLong used = new AtomicLong();

    public Budget(long limit) {
        this.limit = limit;
    }

    /** Takes all of the amount, or nothing. */
    public boolean tryTake(long amount) {
        if (used.addAndGet(amount) <= limit) return true;
        giveBack(amount);
        return false;
    }

    /** Takes the amount even if that passes the limit. */
    public void take(long amount) {
        used.addAndGet(amount);
    }

    public boolean isSpent() {
        return used.get() >= limit;
    }

    public void giveBack(long amount) {
        used.addAndGet(-amount);
    }

    long free() {
        return limit - used.get();
    }

    public long used() {
        return used.get();
    }
}
