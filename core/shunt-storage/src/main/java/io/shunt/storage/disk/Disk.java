package io.shunt.storage.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A flat directory of files. Calls block. One thread may modify the disk while another reads it. */
public interface Disk {
    /** The unit of writes to the device. Power loss can garble every page that was written to since the last sync. */
    int PAGE_BYTES = 4 << 10;

    record Range(String name, int offset, int length) {}

    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Returns the free space that this process may use. */
    long getUsableBytes() throws IOException;

    int getLength(String name) throws IOException;

    /** Reads {@code length} bytes, or fewer at the end of the file. */
    byte[] read(String name, int offset, int length) throws IOException;

    /** Like {@link #read}, into the start of {@code buffer}. Returns the number of bytes. */
    default int readInto(String name, int offset, int length, byte[] buffer) throws IOException {
        byte[] content = read(name, offset, length);
        System.arraycopy(content, 0, buffer, 0, content.length);
        return content.length;
    }

    /** Reads small {@code ranges}, which need not wait for the device one after another. The result lacks those whose read has failed. */
    default Map<Range, byte[]> tryReadRanges(List<Range> ranges) {
        Map<Range, byte[]> contentByRange = new HashMap<>();
        for (Range range : ranges) {
            try {
                contentByRange.put(range, read(range.name(), range.offset(), range.length()));
            } catch (IOException _) {
                // The caller reads it again, and reports that failure.
            }
        }
        return contentByRange;
    }

    /** Like {@link #read} at offset 0, but from the device, whose damage the page cache can hide. */
    default byte[] readUncached(String name, int length) throws IOException {
        byte[] content = new byte[Math.min(getLength(name), length)];
        readUncachedInto(name, 0, content.length, content);
        return content;
    }

    /** Like {@link #readInto}, but from the device. */
    int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException;

    /** Writes {@code content} at {@code offset}, and creates the file if necessary. */
    void write(String name, int offset, byte[] content) throws IOException;

    /** Makes the content and the directory entry of a file survive power loss. */
    void sync(String name) throws IOException;

    /** Deletes a file if it exists. Power loss can undo the deletion. */
    void delete(String name) throws IOException;
}
