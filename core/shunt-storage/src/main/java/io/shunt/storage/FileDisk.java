package io.shunt.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** A {@link Disk} in a directory of the file system. */
public final class FileDisk implements Disk {
    /** A commit writes to a segment and to the journal. */
    private static final int MAX_OPEN_FILE_COUNT = 2;

    private final Path directory;
    /** In order of last use. */
    private final SequencedMap<String, BulkFileWriter> writerByName = new LinkedHashMap<>();
    /** The open files whose directory entry is known to be durable. */
    private final Set<String> syncedNames = new HashSet<>();

    /** Creates {@code directory} if it is missing. */
    public FileDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory.toAbsolutePath());
        syncDirectory(requireNonNull(this.directory.getParent()));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
            byte[] content = new byte[Math.clamp(file.length() - offset, 0, length)];
            file.seek(offset);
            file.readFully(content);
            return content;
        }
    }

    @Override
    public int readInto(String name, int offset, int length, byte[] buffer) throws IOException {
        try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
            int readLength = Math.clamp(file.length() - offset, 0, length);
            file.seek(offset);
            file.readFully(buffer, 0, readLength);
            return readLength;
        }
    }

    @Override
    public byte[] readUncached(String name, int length) throws IOException {
        try (FileChannel channel = DirectIo.openChannel(directory.resolve(name), READ)) {
            byte[] content = new byte[Math.clamp(channel.size(), 0, length)];
            for (int offset = 0; offset < content.length; ) {
                ByteBuffer buffer = DirectIo.getBuffer();
                int readLength = Math.min(channel.read(buffer, offset), content.length - offset);
                if (readLength < 0) {
                    throw new EOFException("file %s ends at offset=%d".formatted(name, offset));
                }
                buffer.get(0, content, offset, readLength);
                offset += readLength;
            }
            return content;
        }
    }

    @Override
    public int getLength(String name) throws IOException {
        return Math.toIntExact(Files.size(directory.resolve(name)));
    }

    @Override
    public void write(String name, int offset, byte[] content) throws IOException {
        openFile(name).write(ByteBuffer.wrap(content), offset);
    }

    @Override
    public void sync(String name) throws IOException {
        openFile(name).getChannel().force(false);
        if (!syncedNames.contains(name)) {
            syncDirectory(directory);
            syncedNames.add(name);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        closeFile(name);
        Files.deleteIfExists(directory.resolve(name));
    }

    private BulkFileWriter openFile(String name) throws IOException {
        BulkFileWriter writer = writerByName.get(name);
        if (writer == null) {
            if (writerByName.size() == MAX_OPEN_FILE_COUNT) {
                closeFile(writerByName.firstEntry().getKey());
            }
            writer = new BulkFileWriter(directory.resolve(name), CREATE);
        }
        writerByName.putLast(name, writer);
        return writer;
    }

    private void closeFile(String name) throws IOException {
        syncedNames.remove(name);
        BulkFileWriter writer = writerByName.remove(name);
        if (writer != null) {
            writer.close();
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
