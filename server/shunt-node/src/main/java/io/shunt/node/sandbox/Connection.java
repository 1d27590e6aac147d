package io.shunt.node.sandbox;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A blocking connection between a worker and its scorer process. */
final class Connection implements Closeable {
    /** Both ends number a process's connections in the order in which they were opened. */
    final int index;

    final DataInputStream input;
    final DataOutputStream output;
    private final SocketChannel channel;

    Connection(SocketChannel channel, int index) {
        this.channel = channel;
        this.index = index;
        input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
    }

    /** Unlike {@link DataOutputStream#writeUTF}, it takes strings of any length. */
    void writeStrings(Collection<String> strings) throws IOException {
        output.writeInt(strings.size());
        for (String string : strings) {
            output.writeInt(string.length());
            output.writeChars(string);
        }
    }

    List<String> readStrings() throws IOException {
        List<String> strings = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            strings.add(ByteBuffer.wrap(input.readNBytes(Character.BYTES * input.readInt()))
                    .asCharBuffer()
                    .toString());
        }
        return strings;
    }

    void writeMap(Map<String, String> map) throws IOException {
        writeStrings(map.keySet());
        writeStrings(map.values());
    }

    Map<String, String> readMap() throws IOException {
        List<String> keys = readStrings();
        Iterator<String> values = readStrings().iterator();
        Map<String, String> map = new LinkedHashMap<>();
        keys.forEach(key -> map.put(key, values.next()));
        return map;
    }

    /** Throws if the other end has stopped reading. The streams cannot be used afterwards. */
    void writeWithoutBlocking(ByteBuffer message) throws IOException {
        channel.configureBlocking(false);
        channel.write(message);
        if (message.hasRemaining()) {
            throw new IOException("the send buffer is full");
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
