package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.job.Write;

/** What starts after an update's acknowledgement sees it: a batch, an event, and another update to its key. */
public final class P5NextBatch implements Invariant {
    private final Epochs epochs;

    public P5NextBatch(Epochs epochs) {
        this.epochs = epochs;
    }

    @Override
    public void atEnd(History history, Model model) {
        for (Write.Update update : history.all(Write.Update.class)) {
            if (!update.acknowledged()) continue;
            long next = epochs.firstCommittedOpenedAfter(update.acknowledgedAt);
            require(update.epoch <= next, () -> "epoch " + next + " opened after the acknowledgement of " + update);
            require(update.epoch > update.after, () -> update + " was sent after that epoch had committed");
            for (Write other : history.writes) if (other.epoch != 0) checkOrder(update, other);
        }
    }

    private void checkOrder(Write.Update update, Write other) {
        boolean later = other.sentAt > update.acknowledgedAt;
        switch (other) {
            case Write.Event event ->
                require(!later || event.epoch >= update.epoch, () -> event + " did not see the earlier " + update);
            case Write.Update next
            when next.key.equals(update.key) && next.token != update.token -> {
                require(next.position != update.position, () -> next + " has the position of " + update);
                boolean behind = next.position > update.position;
                require(behind || !later, () -> next + " went before the earlier " + update);
                // Stamps may fall along the log only where no committed epoch can tell the difference.
                require(
                        !behind || epochs.firstCommittedFrom(next.epoch) >= epochs.firstCommittedFrom(update.epoch),
                        () -> next + " has a later position but an earlier epoch than " + update);
            }
            case Write.Update _ -> {}
        }
    }
}
