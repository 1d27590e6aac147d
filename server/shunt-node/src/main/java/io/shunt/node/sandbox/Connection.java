package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.ScorerConfig;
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
import java.util.Objects;

/** A blocking connection between a worker and its scorer process. */
final class Connection implements Closeable {

    private static final int BUFFER_BYTES = 64 << 10;

    final DataInputStream input;
    final DataOutputStream output;
    private final SocketChannel channel;

    Connection(SocketChannel channel) {
        this.channel = channel;

        input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES));
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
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

    void writeConfig(ScorerConfig config) throws IOException {
        writeStrings(List.of(config.name(), Objects.toString(config.className(), "")));
        if (config.className() == null) {
            output.writeDouble(requireNonNull(config.standInCostUs()));
            output.writeDouble(Objects.requireNonNullElse(config.standInWaitUs(), 0.0));
        } else {
            writeStrings(config.classPath());
            writeMap(config.settings());
        }
    }

    ScorerConfig readConfig() throws IOException {
        List<String> names = readStrings();
        return names.getLast().isEmpty()
                ? new ScorerConfig(names.getFirst(), input.readDouble(), input.readDouble(), null, List.of(), Map.of())
                : ScorerConfig.createForClass(names.getFirst(), names.getLast(), readStrings(), readMap());
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
