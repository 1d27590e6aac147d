package io.shunt.storage.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A disk on which readers can see one file with a content that the disk has no space for yet. */
public final class OverlayDisk implements Disk {
    @SuppressWarnings("ArrayRecordComponent") // Overlays are never compared.
    private record Overlay(String name, byte[] content) {}

    private final Disk disk;
    private volatile @Nullable Overlay overlay;

    public OverlayDisk(Disk disk) {
        this.disk = disk;
    }

    /** Writes to the file still go to the disk, and do not change {@code content}. */
    public void setOverlay(String name, byte[] content) {
        overlay = new Overlay(name, content);
    }

    public void clearOverlay() {
        overlay = null;
    }

    /** Returns the disk without the overlay. */
    public Disk getBaseDisk() {
        return disk;
    }

    @Override
    public List<String> listFiles() throws IOException {
        Overlay current = overlay;
        return current == null
                ? disk.listFiles()
                : Stream.concat(disk.listFiles().stream(), Stream.of(current.name()))
                        .distinct()
                        .sorted()
                        .toList();
    }

    @Override
    public long getUsableBytes() throws IOException {
        return disk.getUsableBytes();
    }

    @Override
    public int getLength(String name) throws IOException {
        byte[] content = findContent(name);
        return content == null ? disk.getLength(name) : content.length;
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        byte[] content = findContent(name);
        if (content == null) {
            return disk.read(name, offset, length);
        }
        int startOffset = Math.min(offset, content.length);
        return Arrays.copyOfRange(content, startOffset, startOffset + Math.min(length, content.length - startOffset));
    }

    @Override
    public int readInto(String name, int offset, int length, byte[] buffer) throws IOException {
        return findContent(name) == null
                ? disk.readInto(name, offset, length, buffer)
                : Disk.super.readInto(name, offset, length, buffer);
    }

    @Override
    public Map<Range, byte[]> tryReadRanges(List<Range> ranges) {
        // Only a segment has an overlay, and these are ranges of tables.
        return disk.tryReadRanges(ranges);
    }

    @Override
    public int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException {
        return findContent(name) == null
                ? disk.readUncachedInto(name, offset, length, buffer)
                : readInto(name, offset, length, buffer);
    }

    @Override
    public void write(String name, int offset, byte[] content) throws IOException {
        disk.write(name, offset, content);
    }

    @Override
    public void sync(String name) throws IOException {
        disk.sync(name);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
        if (findContent(name) != null) {
            clearOverlay();
        }
    }

    private byte @Nullable [] findContent(String name) {
        Overlay current = overlay;
        return current != null && current.name().equals(name) ? current.content() : null;
    }
}
