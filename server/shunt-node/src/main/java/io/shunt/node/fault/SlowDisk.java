package io.shunt.node.fault;

import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.List;

/** Runs {@code delay} before each fsync. */
public record SlowDisk(Disk delegate, Runnable delay) implements Disk {
    @Override
    public void sync(String name) throws IOException {
        delay.run();
        delegate.sync(name);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return delegate.listFiles();
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        return delegate.read(name, offset, length);
    }

    @Override
    public int readInto(String name, int offset, int length, byte[] buffer) throws IOException {
        return delegate.readInto(name, offset, length, buffer);
    }

    @Override
    public int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException {
        return delegate.readUncachedInto(name, offset, length, buffer);
    }

    @Override
    public long getUsableBytes() throws IOException {
        return delegate.getUsableBytes();
    }

    @Override
    public int getLength(String name) throws IOException {
        return delegate.getLength(name);
    }

    @Override
    public void write(String name, int offset, byte[] content) throws IOException {
        delegate.write(name, offset, content);
    }

    @Override
    public void delete(String name) throws IOException {
        delegate.delete(name);
    }
}
