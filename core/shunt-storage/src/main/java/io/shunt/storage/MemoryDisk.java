package io.shunt.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A {@link Disk} for simulation, with power loss, corruption and a capacity. Not thread-safe. */
public final class MemoryDisk implements Disk {
    private static final class MemoryFile {
        byte[] content = new byte[0];
        int length;
        /** The length at the last sync, or -1 if the directory entry is not durable. */
        int syncedLength = -1;
        /** The lowest offset written since the last sync. */
        int dirtyOffset = Integer.MAX_VALUE;
    }

    private final Map<String, MemoryFile> files = new TreeMap<>();
    private long capacityBytes = Long.MAX_VALUE;

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        MemoryFile file = getFile(name);
        int start = Math.min(offset, file.length);
        return Arrays.copyOfRange(file.content, start, start + Math.min(length, file.length - start));
    }

    @Override
    public void write(String name, int offset, byte[] content) throws IOException {
        MemoryFile file = files.computeIfAbsent(name, _ -> new MemoryFile());
        int end = offset + content.length;
        if (end > file.length
                && capacityBytes != Long.MAX_VALUE
                && getUsedBytes() + end - file.length > capacityBytes) {
            throw new IOException("No space left on device");
        }
        if (end > file.content.length) {
            file.content = Arrays.copyOf(file.content, end + file.length / 2);
        }
        System.arraycopy(content, 0, file.content, offset, content.length);
        file.length = Math.max(file.length, end);
        file.dirtyOffset = Math.min(file.dirtyOffset, offset);
    }

    @Override
    public void sync(String name) throws IOException {
        MemoryFile file = getFile(name);
        file.syncedLength = file.length;
        file.dirtyOffset = Integer.MAX_VALUE;
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    /** Makes every write fail that would raise {@link #getUsedBytes} above {@code capacityBytes}. */
    public void setCapacity(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Drops the files that were never synced, and truncates each other file at a random unsynced byte. */
    public void losePower(RandomGenerator random) {
        files.values().removeIf(file -> file.syncedLength < 0);
        for (MemoryFile file : files.values()) {
            if (file.dirtyOffset < file.length) {
                file.length = random.nextInt(file.dirtyOffset, file.length);
                file.dirtyOffset = Integer.MAX_VALUE;
            }
        }
    }

    /** Inverts one random byte of a random file that is not empty. */
    public void corrupt(RandomGenerator random) {
        List<MemoryFile> candidates =
                files.values().stream().filter(file -> file.length > 0).toList();
        if (!candidates.isEmpty()) {
            MemoryFile file = candidates.get(random.nextInt(candidates.size()));
            file.content[random.nextInt(file.length)] ^= (byte) 0xFF;
        }
    }

    /** Returns a durable copy of the current content. */
    public MemoryDisk copy() {
        var copy = new MemoryDisk();
        files.forEach((name, file) -> {
            var fileCopy = new MemoryFile();
            fileCopy.content = Arrays.copyOf(file.content, file.length);
            fileCopy.length = file.length;
            fileCopy.syncedLength = file.length;
            copy.files.put(name, fileCopy);
        });
        return copy;
    }

    private MemoryFile getFile(String name) throws NoSuchFileException {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }
}
