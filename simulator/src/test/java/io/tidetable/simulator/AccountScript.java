package io.tidetable.simulator;

import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;

/** Steps for tests in which it matters which account calls. */
abstract class AccountScript extends Script {
    AccountScript() {}

    AccountScript(Setup setup) {
        super(Mode.FAULTS, setup);
    }

    /** Asks the owner of {@link #ACCOUNT}. */
    List<Reply> askAs(String account, Request request) {
        return askAs(owner(partition(ACCOUNT)), account, request);
    }

    List<Reply> askAs(Server server, String account, Request request) {
        return ask(server, account, request, false);
    }

    Reply answerAs(String account, Request request) {
        List<Reply> replies = askAs(account, request);
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** Adds 1 to a field of {@link #ACCOUNT}, always under the same request id. */
    static Request.Update addOne(long born) {
        var edit = new RowUpdate.Edit(0, true, new byte[] {2});
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        return new Request.Update(0, 0, 17, 17, born, body);
    }
}
