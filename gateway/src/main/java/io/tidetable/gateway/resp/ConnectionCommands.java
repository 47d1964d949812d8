package io.tidetable.gateway.resp;

import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The commands that stock clients send on connecting, and TT.SESSION. */
record ConnectionCommands(Connection connection) {
    private static final Pattern CLIENT_NAME = Pattern.compile("[!-~]{0,128}");

    /** For a command that changes how later ones run. */
    Plan alone(Supplier<RespWriter> reply) {
        return Plan.local(Footprint.EVERYTHING, reply);
    }

    Plan authenticated(Supplier<RespWriter> reply) {
        return Plan.local(Footprint.NOTHING, () -> {
            connection.seat();
            return reply.get();
        });
    }

    /** All or nothing: an error leaves the connection as it was. */
    RespWriter hello(Command command) {
        String version = command.count() > 0 ? command.text(0) : connection.speaksResp3() ? "3" : "2";
        if (!version.equals("2") && !version.equals("3"))
            return connection.reply().error("NOPROTO", "unsupported protocol version");
        Login login = null;
        String name = connection.name();
        for (int at = 1; at < command.count(); ) {
            String option = command.keyword(at++);
            if (option.equals("AUTH") && at + 2 <= command.count()) {
                login = logIn(command.text(at), command.text(at + 1));
                at += 2;
            } else if (option.equals("SETNAME") && at < command.count()) {
                name = clientName(command.text(at++));
            } else {
                throw Failure.Kind.INVALID.because("Syntax error in HELLO option");
            }
        }
        connection.become(login == null ? connection.seat().login() : login, name);
        connection.speakResp3(version.equals("3"));
        return ServerFacts.hello(connection);
    }

    RespWriter auth(Command command) {
        command.expectArguments(1, 2);
        Login login = logIn(command.count() == 2 ? command.text(0) : "default", command.text(command.count() - 1));
        connection.become(login, connection.name());
        return connection.reply().ok();
    }

    RespWriter client(Command command) {
        command.expectArguments(1, Integer.MAX_VALUE);
        Login login = connection.seat().login();
        RespWriter out = connection.reply();
        return switch (command.keyword(0)) {
            case "SETNAME" -> {
                command.expectArguments(2, 2);
                connection.become(login, clientName(command.text(1)));
                yield out.ok();
            }
            case "GETNAME" -> connection.name().isEmpty() ? out.nothing() : out.bulk(connection.name());
            case "ID" -> out.integer(connection.id());
            case "INFO", "LIST" ->
                out.bulk("id=%d name=%s db=0 user=%s resp=%d\n"
                        .formatted(
                                connection.id(),
                                connection.name(),
                                login.account().name(),
                                connection.speaksResp3() ? 3 : 2));
            case "SETINFO", "NO-EVICT", "NO-TOUCH" -> out.ok();
            default -> throw command.unknownSubcommand();
        };
    }

    /** READONLY and READWRITE change nothing. Libraries send READONLY by themselves, so it does not show that stale rows will do. */
    RespWriter readMode(Command command) {
        command.expectArguments(0, 0);
        return connection.reply().ok();
    }

    Plan session(Command command) {
        command.expectArguments(0, 1);
        return new Plan(Footprint.EVERYTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            SharedSessions.Seat seat = connection.seat();
            CompletableFuture<?> inNamedJobs = seat.catchUpInNamedJobs();
            return seat.forReads(false)
                    .thenCombine(inNamedJobs, (open, _) -> open)
                    .thenCompose(open -> {
                        if (command.count() == 1) open.session().merge(command.text(0));
                        return seat.token(open).<Answer>thenApply(out::bulk);
                    });
        });
    }

    RespWriter ping(Command command) {
        return command.count() == 0 ? connection.reply().status("PONG") : echo(command);
    }

    RespWriter echo(Command command) {
        command.expectArguments(1, 1);
        return connection.reply().bulk(command.argument(0));
    }

    RespWriter select(Command command) {
        command.expectArguments(1, 1);
        if (!command.text(0).equals("0")) throw Failure.Kind.INVALID.because("DB index is out of range");
        return connection.reply().ok();
    }

    /** A client that has only a password setting sends no account, or "default": its password is ACCOUNT:SECRET. */
    private Login logIn(String account, String secret) {
        int colon = secret.indexOf(':');
        return account.equals("default") && colon > 0
                ? connection.check(secret.substring(0, colon), secret.substring(colon + 1))
                : connection.check(account, secret);
    }

    private static String clientName(String name) {
        if (!CLIENT_NAME.matcher(name).matches())
            throw Failure.Kind.INVALID.because("a client name is at most 128 ASCII characters, without spaces");
        return name;
    }
}
