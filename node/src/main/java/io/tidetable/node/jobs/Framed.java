package io.tidetable.node.jobs;

import io.tidetable.wire.codec.Codec;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Records on the pipe between two processes of one node: a length in four bytes, and then the {@link Codec}'s form. */
record Framed<T>(Codec<T> codec) {
    void write(T value, OutputStream pipe) throws IOException {
        byte[] bytes = codec.encode(value);
        var out = new DataOutputStream(pipe);
        out.writeInt(bytes.length);
        out.write(bytes);
        out.flush();
    }

    T read(InputStream pipe) throws IOException {
        var in = new DataInputStream(pipe);
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return codec.decode(bytes);
    }
}
