package io.tidetable.node.client;

import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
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

    RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.writeInt(Request.MAGIC);
    }

    Reply hello(String account, String secret) throws IOException {
        return call(new Request.Hello(0, Limits.WIRE_VERSION, account, secret));
    }

    void send(Request request) throws IOException {
        sendFrame(Request.CODEC.encode(request));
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
        out.flush();
        return Reply.CODEC.decode(in.readNBytes(in.readInt()));
    }

    boolean isHungUpOn() throws IOException {
        return in.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
