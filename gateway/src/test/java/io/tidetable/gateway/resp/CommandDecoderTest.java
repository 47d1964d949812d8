package io.tidetable.gateway.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.gateway.limits.Budget;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class CommandDecoderTest {
    @Property(seed = "1")
    void commandsSurviveAnyCutsOfTheStream(
            @ForAll @Size(max = 4) List<@Size(max = 6) List<@Size(max = 300) byte[]>> commands,
            @ForAll @IntRange(min = 1, max = 50) int cut) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (List<byte[]> arguments : commands) {
            RespWriter out = new RespWriter(false).array(1 + arguments.size()).bulk("echo");
            arguments.forEach(out::bulk);
            stream.writeBytes(out.toBytes());
        }

        assertThat(decode(stream.toByteArray(), cut))
                .isEqualTo(commands.stream()
                        .map(arguments -> describe("ECHO", arguments))
                        .toList());
    }

    @Property(seed = "2", tries = 5000)
    void anyBytesGiveTheSameCommandsHoweverTheyAreCutAndNothingAfterAnError(
            @ForAll("nearlyCommands") String text, @ForAll @IntRange(min = 1, max = 9) int cut) {
        byte[] stream = text.getBytes(StandardCharsets.ISO_8859_1);

        List<String> decoded = decode(stream, cut);

        assertThat(decoded).isEqualTo(decode(stream, stream.length));
        assertThat(decoded.reversed().stream().skip(1)).noneMatch(item -> item.startsWith("Protocol error"));
    }

    @Provide
    Arbitrary<String> nearlyCommands() {
        Arbitrary<String> pieces = Arbitraries.of(
                "*",
                "$",
                "\r\n",
                "\r",
                "\n",
                " ",
                "-1",
                "0",
                "2",
                "2147483648",
                "99999999999999999999",
                "*1\r\n",
                "*2\r\n",
                "*0\r\n",
                "$0\r\n\r\n",
                "$3\r\nGET\r\n",
                "$9000\r\n",
                "x".repeat(4500),
                "PING\r\n");
        return Arbitraries.oneOf(
                        pieces,
                        pieces,
                        Arbitraries.strings().withCharRange('\0', '\u00ff').ofMaxLength(3))
                .list()
                .ofMaxSize(12)
                .map(parts -> String.join("", parts));
    }

    private static List<String> decode(byte[] stream, int cut) {
        Budget budget = new Budget(1 << 20);
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new CommandDecoder(channel, budget), new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                context.fireChannelRead(message instanceof Command command ? command.copy() : message);
            }
        });
        for (int at = 0; at < stream.length; at += cut)
            channel.writeInbound(Unpooled.copiedBuffer(stream, at, Math.min(cut, stream.length - at)));
        channel.finish();
        List<String> decoded = new ArrayList<>();
        for (Object message : channel.inboundMessages()) {
            if (message instanceof Command command) {
                decoded.add(describe(
                        command.name(),
                        IntStream.range(0, command.count())
                                .mapToObj(command::argument)
                                .toList()));
                command.upload().release();
            } else {
                decoded.add(((CommandDecoder.Refused) message).failure().message());
            }
        }
        assertThat(budget.used()).isZero();
        return decoded;
    }

    private static String describe(String name, List<byte[]> arguments) {
        return name
                + arguments.stream()
                        .map(HexFormat.of()::formatHex)
                        .map(hex -> "x" + hex)
                        .toList();
    }
}
