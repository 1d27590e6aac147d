package io.shunt.storage.disk;

import io.shunt.storage.store.Blocks;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A {@link Disk} for simulation, with power loss, corruption and a capacity. Not thread-safe. */
public final class MemoryDisk implements Disk {
    private static final int SECTOR_BYTES = 512;

    private static final class MemoryFile {
        byte[] content = new byte[0];
        int length;
        /** The length at the last sync, or -1 if the directory entry is not durable. */
        int syncedLength = -1;
        /** The synced content of each page that was written since, by its offset. */
        final Map<Integer, byte[]> syncedPageByOffset = new TreeMap<>();

        /** What the device has of each page whose write-back has failed, by its offset. */
        final Map<Integer, byte[]> stalePageByOffset = new TreeMap<>();

        byte[] readDevice() {
            byte[] stored = Arrays.copyOf(content, Blocks.alignToPage(length));
            stalePageByOffset.forEach((offset, page) -> System.arraycopy(page, 0, stored, offset, PAGE_BYTES));
            return stored;
        }
    }

    private final Map<String, MemoryFile> files = new TreeMap<>();
    /** The files that were deleted since the last sync. */
    private final Map<String, MemoryFile> deletedFiles = new TreeMap<>();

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
    public int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException {
        MemoryFile file = getFile(name);
        int start = Math.min(offset, file.length);
        int readLength = Math.min(length, file.length - start);
        System.arraycopy(
                file.stalePageByOffset.isEmpty() ? file.content : file.readDevice(), start, buffer, 0, readLength);
        return readLength;
    }

    @Override
    public long getUsableBytes() {
        return capacityBytes - getUsedBytes();
    }

    @Override
    public int getLength(String name) throws IOException {
        return getFile(name).length;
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
        for (int page = offset - offset % PAGE_BYTES; page < end; page += PAGE_BYTES) {
            file.syncedPageByOffset.computeIfAbsent(
                    page,
                    start -> Objects.requireNonNullElseGet(
                            file.stalePageByOffset.remove(start),
                            () -> Arrays.copyOfRange(file.content, start, start + PAGE_BYTES)));
        }
        System.arraycopy(content, 0, file.content, offset, content.length);
        file.length = Math.max(file.length, end);
    }

    @Override
    public void sync(String name) throws IOException {
        MemoryFile file = getFile(name);
        file.syncedLength = file.length;
        file.syncedPageByOffset.clear();
        deletedFiles.clear();
    }

    @Override
    public void delete(String name) {
        MemoryFile file = files.remove(name);
        if (file != null) {
            deletedFiles.put(name, file);
        }
    }

    /** Acts like a failed sync on Linux: reads still return the unsynced pages, but no later sync writes them. Returns whether there were any. */
    public boolean failWriteBack(String name) throws IOException {
        MemoryFile file = getFile(name);
        boolean hasUnsyncedPages = !file.syncedPageByOffset.isEmpty();
        file.stalePageByOffset.putAll(file.syncedPageByOffset);
        file.syncedPageByOffset.clear();
        return hasUnsyncedPages;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    /** Makes every write fail that would raise {@link #getUsedBytes} above {@code capacityBytes}. */
    public void setCapacity(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /**
     * Undoes a random part of what was not synced. Each page that was written to ends up new, old, torn between the two,
     * zeroed or garbled, which includes its bytes that were synced before.
     */
    public void losePower(RandomGenerator random) {
        deletedFiles.values().removeIf(_ -> random.nextBoolean());
        deletedFiles.forEach(files::putIfAbsent);
        deletedFiles.clear();
        files.values().removeIf(file -> file.syncedLength < 0 && random.nextBoolean());
        for (MemoryFile file : files.values()) {
            file.content = file.readDevice();
            file.stalePageByOffset.clear();
            file.syncedPageByOffset.forEach((offset, page) -> {
                int writtenLength = 0;
                switch (random.nextInt(5)) {
                    case 0 -> writtenLength = PAGE_BYTES;
                    case 1 -> writtenLength = SECTOR_BYTES * random.nextInt(1, PAGE_BYTES / SECTOR_BYTES);
                    case 2 -> Arrays.fill(page, (byte) 0);
                    case 3 -> random.nextBytes(page);
                    default -> {}
                }
                System.arraycopy(page, writtenLength, file.content, offset + writtenLength, PAGE_BYTES - writtenLength);
            });
            if (random.nextBoolean()) {
                file.length = random.nextInt(Math.max(0, file.syncedLength), file.length + 1);
            }
            file.content = Arrays.copyOf(file.content, file.length);
            file.syncedLength = file.length;
            file.syncedPageByOffset.clear();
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
