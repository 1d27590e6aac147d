package io.shunt.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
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

    private final ByteBuffer zeros = ByteBuffer.allocateDirect(MAX_EXTENSION_BYTES);
    private final Path directory;
    private @Nullable BulkFileWriter openWriter;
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
        BulkFileWriter writer = openFile(name);
        writer.write(ByteBuffer.wrap(content), offset);
        int end = offset + content.length;
        if (end > openLength) {
            // After a large write, zeros would double the bytes and spare few syncs their metadata.
            int zeroCount = content.length >= BulkFileWriter.MIN_DIRECT_BYTES ? 0 : Math.min(end, MAX_EXTENSION_BYTES);
            openLength = (long) end + writer.getChannel().write(zeros.clear().limit(zeroCount), end);
        }
    }

    @Override
    public void sync(String name) throws IOException {
        openFile(name).getChannel().force(false);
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

    private BulkFileWriter openFile(String name) throws IOException {
        if (openWriter == null || !openName.equals(name)) {
            closeFile();
            openWriter = new BulkFileWriter(directory.resolve(name), CREATE);
            openName = name;
            directorySynced = false;
            openLength = openWriter.getChannel().size();
        }
        return openWriter;
    }

    private void closeFile() throws IOException {
        BulkFileWriter writer = openWriter;
        openWriter = null;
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
