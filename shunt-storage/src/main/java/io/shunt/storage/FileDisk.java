package io.shunt.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} in a directory of the file system. It keeps the last written file open, and extends it with zeros ahead
 * of the writes, so that most syncs change no metadata. See journal/scan-commit.md.
 */
public final class FileDisk implements Disk {
    private static final int MAX_EXTENSION_BYTES = 256 << 10;
    /** Bounds the native buffer that the JDK keeps for each writing thread. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final ByteBuffer zeros = ByteBuffer.allocateDirect(MAX_EXTENSION_BYTES);
    private final Path directory;
    private @Nullable FileChannel openChannel;
    private String openName = "";
    private long openLength;
    private boolean directorySynced;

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
    public void write(String name, int offset, byte[] content) throws IOException {
        FileChannel channel = openFile(name);
        for (int start = 0; start < content.length; ) {
            int length = Math.min(MAX_WRITE_BYTES, content.length - start);
            start += channel.write(ByteBuffer.wrap(content, start, length), (long) offset + start);
        }
        int end = offset + content.length;
        if (end > openLength && content.length > MAX_EXTENSION_BYTES / 4) {
            // The zeros would double the bytes, and save few of these syncs their metadata.
            openLength = end;
        } else if (end > openLength) {
            openLength = (long) end + channel.write(zeros.clear().limit(Math.min(end, MAX_EXTENSION_BYTES)), end);
        }
    }

    @Override
    public void sync(String name) throws IOException {
        openFile(name).force(false);
        if (!directorySynced) {
            syncDirectory(directory);
            directorySynced = true;
        }
    }

    @Override
    public void delete(String name) throws IOException {
        closeFile();
        Files.deleteIfExists(directory.resolve(name));
    }

    private FileChannel openFile(String name) throws IOException {
        if (openChannel == null || !openName.equals(name)) {
            closeFile();
            openChannel = FileChannel.open(directory.resolve(name), CREATE, WRITE);
            openName = name;
            directorySynced = false;
            openLength = openChannel.size();
        }
        return openChannel;
    }

    private void closeFile() throws IOException {
        FileChannel channel = openChannel;
        openChannel = null;
        if (channel != null) {
            channel.close();
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
