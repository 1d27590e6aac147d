package io.shunt.storage;

import java.io.IOException;
import java.util.List;

/** A flat directory of files. Calls block. One thread may modify the disk while another calls {@link #read}. */
public interface Disk {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Reads {@code length} bytes, or fewer at the end of the file. A file can end with zeros that nobody wrote. */
    byte[] read(String name, int offset, int length) throws IOException;

    /** Writes {@code content} at {@code offset}, and creates the file if necessary. Later bytes become undefined. */
    void write(String name, int offset, byte[] content) throws IOException;

    /** Makes the content and the directory entry of a file survive power loss. */
    void sync(String name) throws IOException;

    /** Deletes a file if it exists. Power loss can undo the deletion. */
    void delete(String name) throws IOException;
}
