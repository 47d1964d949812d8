package io.tidetable.gateway.resp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tidetable.client.RefusedException;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a connection's commands into calls. */
final class Dispatcher extends ChannelInboundHandlerAdapter {

    private final Connection connection;
    private final ReadCommands reads;
    private final UpdateCommands updates;
    private final ScanCommand scans;
    private final ConnectionCommands housekeeping;
    private @Nullable Transaction transaction;
    private boolean ended;

    Dispatcher(Connection connection, HeavyWork work) {
        this.connection = connection;
        reads = new ReadCommands(connection, work);
        updates = new UpdateCommands(connection, work);
        scans = new ScanCommand(connection, work.listings());
        housekeeping = new ConnectionCommands(connection);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof Command command) {
            if (ended) {
                command.upload().release();
                return;
            }
            context.fireChannelRead(new PlannedCall(connection, plan(command), command.upload()::release));
            if (command.name().equals("QUIT")) end(context);
        } else if (message instanceof CommandDecoder.Refused refused && !ended) {
            context.fireChannelRead(new PlannedCall(connection, refusal(refused.failure()), () -> {}));
            if (refused.last()) end(context);
        }
    }

    private void end(ChannelHandlerContext context) {
        ended = true;
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    private Plan plan(Command command) {
        try {
            return transaction != null ? planIn(transaction, command) : planAlone(command);
        } catch (Failure | RefusedException reason) {
            return refusal(reason);
        }
    }

    private Plan refusal(RuntimeException reason) {
        if (transaction != null) transaction.abort();
        return Plan.refusal(reason);
    }

    private Plan planAlone(Command command) {
        if (RowQuery.COMMANDS.contains(command.name())) return reads.read(RowQuery.of(command));
        return switch (command.name()) {
            case "TT.SESSION" -> reads.session(command);
            case "TT.UPDATE" -> updates.update(command);
            case "SCAN" -> scans.scan(command);
            case "HELLO" -> housekeeping.alone(() -> housekeeping.hello(command));
            case "AUTH" -> housekeeping.alone(() -> housekeeping.auth(command));
            case "CLIENT" -> housekeeping.alone(() -> housekeeping.client(command));
            case "READONLY" -> housekeeping.alone(() -> housekeeping.readOnly(command, true));
            case "READWRITE" -> housekeeping.alone(() -> housekeeping.readOnly(command, false));
            case "PING" -> housekeeping.authenticated(() -> housekeeping.ping(command));
            case "ECHO" -> housekeeping.authenticated(() -> housekeeping.echo(command));
            case "SELECT" -> housekeeping.authenticated(() -> housekeeping.select(command));
            case "INFO" -> housekeeping.authenticated(() -> ServerFacts.info(connection.reply()));
            case "COMMAND" -> housekeeping.authenticated(() -> ServerFacts.command(command, connection.reply()));
            case "QUIT" -> ok();
            case "MULTI" -> {
                transaction = new Transaction();
                yield ok();
            }
            default -> throw PlainWrites.refusalOf(command);
        };
    }

    private Plan planIn(Transaction open, Command command) {
        return switch (command.name()) {
            case "EXEC" -> {
                transaction = null;
                yield open.execute(reads);
            }
            case "DISCARD", "QUIT" -> {
                transaction = null;
                yield ok();
            }
            default -> {
                open.add(command);
                yield Plan.local(Footprint.NOTHING, () -> connection.reply().status("QUEUED"));
            }
        };
    }

    private Plan ok() {
        return Plan.local(Footprint.NOTHING, () -> connection.reply().ok());
    }

    private record PlannedCall(Connection connection, Plan plan, Runnable memory) implements Call {
        @Override
        public Footprint footprint() {
            return plan.footprint();
        }

        @Override
        public Operation operation() {
            return plan.operation();
        }

        @Override
        public boolean isLocal() {
            return plan.isLocal();
        }

        @Override
        public boolean mayReadWideRows() {
            return operation() == Operation.READ
                    && connection.mayBeWide(footprint().rows());
        }

        @Override
        public CompletableFuture<Answer> start() {
            return plan.work().get();
        }

        @Override
        public Answer failed(Failure failure) {
            return new RespWriter(false).error(failure);
        }

        @Override
        public void release() {
            memory.run();
        }
    }
}
