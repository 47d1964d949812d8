package io.tidetable.gateway.resp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tidetable.client.RefusedException;
import io.tidetable.client.UpdateOrder;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a connection's commands into calls. Reads that arrive together become one call where they can. */
final class Dispatcher extends ChannelInboundHandlerAdapter {
    private final Connection connection;
    private final HeavyWork work;
    private final Supplier<Upload> uploads;
    private final RowQueries queries = new RowQueries();
    private final UpdateCommands updates;
    private final ScanCommand scans;
    private final QueryCommand tableQueries;
    private final ConnectionCommands housekeeping;
    private final ClusterCommands cluster;

    /** The reads that the next command may still join. */
    private @Nullable ReadRun run;

    private @Nullable Transaction transaction;
    private boolean ended;

    Dispatcher(Connection connection, HeavyWork work, String nodeAddress, Supplier<Upload> uploads) {
        this.connection = connection;
        this.work = work;
        this.uploads = uploads;
        updates = new UpdateCommands(connection, work, new UpdateOrder());
        tableQueries = new QueryCommand(connection, work.listings());
        scans = new ScanCommand(connection, work.listings());
        housekeeping = new ConnectionCommands(connection);
        cluster = new ClusterCommands(connection, nodeAddress);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof Command command) {
            if (ended) command.upload().release();
            else take(context, command);
        } else if (message instanceof CommandDecoder.Refused refused && !ended) {
            pass(context, refusal(refused.failure()));
            if (refused.last()) end(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) connection.endInput();
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        passRun(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (transaction != null) transaction.abort();
    }

    private void take(ChannelHandlerContext context, Command command) {
        RowQuery.Verb verb = command.verb();
        try {
            if (transaction != null) pass(context, callIn(transaction, command));
            else if (verb != null) read(context, verb, command);
            else pass(context, plan(command.copy()).holding(command.upload()));
        } catch (Failure | RefusedException reason) {
            pass(context, refusal(reason).holding(command.upload()));
        }
        if (verb == null && command.name().equals("QUIT")) end(context);
    }

    private void read(ChannelHandlerContext context, RowQuery.Verb verb, Command command) {
        RowQuery query = queries.of(verb, command);
        boolean alone =
                !RowQueries.readsOneRow(verb, command) || command.upload().isLarge();
        if (run != null && (alone || !run.takes(query))) passRun(context);
        ReadRun joined = run != null ? run : new ReadRun(connection, work, false, command.upload());
        queries.addRows(verb, query, command, joined.reads());
        joined.add(query);
        run = joined;
        if (alone) passRun(context);
    }

    private void pass(ChannelHandlerContext context, Call call) {
        passRun(context);
        context.fireChannelRead(call);
    }

    private void passRun(ChannelHandlerContext context) {
        ReadRun whole = run;
        run = null;
        if (whole != null) context.fireChannelRead(whole);
    }

    private void end(ChannelHandlerContext context) {
        ended = true;
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    private Plan refusal(RuntimeException reason) {
        if (transaction != null) transaction.abort();
        return Plan.refusal(reason);
    }

    /** Only listed commands run, since the tests of the rules that hold for all commands go by that list. */
    private Plan plan(Command command) {
        if (!ServerFacts.lists(command.name())) throw PlainWrites.refusalOf(command);
        return switch (command.name()) {
            case "TT.SESSION" -> housekeeping.session(command);
            case "CLUSTER" -> cluster.cluster(command);
            case "TT.UPDATE" -> updates.update(command);
            case "TT.QUERY" -> tableQueries.query(command);
            case "TT.WATCH" -> new WatchCommand(connection, work).watch(command);
            case "TT.HISTORY" -> new HistoryCommands(connection, work.listings()).history(command);
            case "TT.ASOF" -> new HistoryCommands(connection, work.listings()).asOf(command);
            case "SCAN" -> scans.scan(command);
            case "HELLO" -> housekeeping.alone(() -> housekeeping.hello(command));
            case "AUTH" -> housekeeping.alone(() -> housekeeping.auth(command));
            case "CLIENT" -> housekeeping.alone(() -> housekeeping.client(command));
            case "READONLY", "READWRITE" -> housekeeping.authenticated(() -> housekeeping.readMode(command));
            case "PING" -> housekeeping.authenticated(() -> housekeeping.ping(command));
            case "ECHO" -> housekeeping.authenticated(() -> housekeeping.echo(command));
            case "SELECT" -> housekeeping.authenticated(() -> housekeeping.select(command));
            case "INFO" -> housekeeping.authenticated(() -> ServerFacts.info(connection.reply()));
            case "COMMAND" -> housekeeping.authenticated(() -> ServerFacts.command(command, connection.reply()));
            case "QUIT" -> ok();
            case "MULTI" -> {
                transaction = new Transaction(connection, work, queries, uploads.get());
                yield ok();
            }
            default -> throw PlainWrites.refusalOf(command);
        };
    }

    private Call callIn(Transaction open, Command command) {
        command.upload().release();
        return switch (command.name()) {
            case "EXEC" -> {
                transaction = null;
                yield open.execute(connection);
            }
            case "DISCARD", "QUIT" -> {
                open.abort();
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
}
