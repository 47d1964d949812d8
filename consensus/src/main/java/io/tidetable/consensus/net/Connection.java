package io.tidetable.consensus.net;

import io.tidetable.wire.upgrade.Release;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.ratis.util.IOUtils;

/**
 * One blocking connection, on which each request gets one reply.
 *
 * <pre>
 * frame: | magic, 2 | protocol, 2 | oldest peer's protocol, 2 | job, 8 | kind, 1 | length, 4 | body |
 * </pre>
 */
final class Connection implements Closeable {
    /** The kind of a reply whose body is the text of an error. */
    static final int ERROR = 255;

    private static final short MAGIC = 0x5402;

    /** Releases up to 0.6.0 started a frame with this, and named no protocol. */
    private static final short EARLIER_MAGIC = 0x5401;

    /** In place of a frame: the caller only wants to know whether its certificate is accepted. It is echoed. */
    static final byte[] TRIAL = {0x54, 0x03};

    private static final int MAX_BODY_BYTES = 256 << 20;

    record Frame(int kind, byte[] body) {}

    private final long job;
    private final Socket plain;
    private final DataInputStream in;
    private final DataOutputStream out;

    /** @param outer the same socket, or TLS over it */
    Connection(Socket plain, Socket outer, long job) throws IOException {
        this.job = job;
        plain.setTcpNoDelay(true);
        this.plain = plain;
        this.in = new DataInputStream(new BufferedInputStream(outer.getInputStream()));
        this.out = new DataOutputStream(new BufferedOutputStream(outer.getOutputStream()));
    }

    void readTimeout(Duration timeout) throws IOException {
        plain.setSoTimeout((int) timeout.toMillis());
    }

    void write(Frame frame) throws IOException {
        out.writeShort(MAGIC);
        out.writeShort(Release.PEER_PROTOCOL);
        out.writeShort(Release.OLDEST_PEER_PROTOCOL);
        out.writeLong(job);
        out.writeByte(frame.kind());
        out.writeInt(frame.body().length);
        out.write(frame.body());
        out.flush();
    }

    Frame read() throws IOException {
        short magic = in.readShort();
        if (magic == ByteBuffer.wrap(TRIAL).getShort()) {
            out.write(TRIAL);
            out.flush();
            throw new EOFException("a trial of certificates has ended");
        }
        if (magic == EARLIER_MAGIC) throw new OtherReleaseException(1);
        if (magic != MAGIC) throw new ProtocolException("not a Tidetable node");
        int version = in.readUnsignedShort();
        if (version < Release.OLDEST_PEER_PROTOCOL || in.readUnsignedShort() > Release.PEER_PROTOCOL)
            throw new OtherReleaseException(version);
        // A node that is cut off still runs a removed job, whose ports a new job may have on the other nodes.
        if (in.readLong() != job) throw new ProtocolException("a process of another job");
        int kind = in.readUnsignedByte();
        int length = in.readInt();
        if (length < 0 || length > MAX_BODY_BYTES)
            throw new ProtocolException("a control frame of " + length + " bytes");
        // This allocates as the bytes arrive, so a false length costs nothing.
        byte[] body = in.readNBytes(length);
        if (body.length < length) throw new EOFException("the connection ended within a frame");
        return new Frame(kind, body);
    }

    /** Closes the plain socket, since a TLS goodbye could block on a frozen peer. */
    @Override
    public void close() {
        IOUtils.cleanup(null, plain);
    }
}
