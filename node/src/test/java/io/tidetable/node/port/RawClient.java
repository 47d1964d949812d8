package io.tidetable.node.port;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** Speaks the client protocol over a plain socket, and so can also speak it wrongly. */
final class RawClient implements AutoCloseable {
    final DataOutputStream out;
    private final Socket socket;
    private final DataInputStream in;
    private Codec<Request> requests = Request.CODEC;
    private Codec<Reply> replies = Reply.CODEC;

    RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.writeInt(Request.MAGIC);
    }

    Reply hello(String account, String secret) throws IOException {
        return call(new Request.Hello(0, Format.CURRENT.number(), account, secret));
    }

    /** Goes on as an anonymous client of that format. */
    Reply helloIn(Format format) throws IOException {
        return helloIn(format, "", "");
    }

    Reply helloIn(Format format, String account, String secret) throws IOException {
        requests = Codec.of(Request.class, format);
        replies = Codec.of(Reply.class, format);
        return call(new Request.Hello(0, format.number(), account, secret));
    }

    void send(Request request) throws IOException {
        sendFrame(requests.encode(request));
    }

    void sendFrame(byte[] frame) throws IOException {
        out.writeInt(frame.length);
        out.write(frame);
    }

    Reply call(Request request) throws IOException {
        send(request);
        return receive();
    }

    Reply receive() throws IOException {
        return replies.decode(receiveFrame());
    }

    byte[] receiveFrame() throws IOException {
        out.flush();
        return in.readNBytes(in.readInt());
    }

    boolean isHungUpOn() throws IOException {
        return in.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
