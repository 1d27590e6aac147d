package io.shunt.node.sandbox;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** A copy of a file in a sealed memfd. The kernel refuses every write to it, and no disk holds it. */
@SuppressWarnings("restricted")
final class SealedFile implements AutoCloseable {
    private static final int MFD_CLOEXEC = 1;
    private static final int MFD_ALLOW_SEALING = 2;
    private static final int F_ADD_SEALS = 1033;

    /** F_SEAL_SEAL, F_SEAL_SHRINK, F_SEAL_GROW and F_SEAL_WRITE. */
    private static final int ALL_SEALS = 0xf;

    private static final MethodHandle MEMFD_CREATE =
            linkFunction("memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FCNTL = linkFunction(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private final int descriptor;

    SealedFile(Path source) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            descriptor =
                    callFunction(MEMFD_CREATE, arena.allocateFrom("shunt-scorer"), MFD_CLOEXEC | MFD_ALLOW_SEALING);
        }
        if (descriptor < 0) {
            throw new IOException("memfd_create failed for " + source + "; check the limits on open files and memory");
        }
        try {
            try (OutputStream output = Files.newOutputStream(getPath())) {
                Files.copy(source, output);
            }
            if (callFunction(FCNTL, descriptor, F_ADD_SEALS, ALL_SEALS) != 0) {
                throw new IOException("cannot seal the copy of " + source);
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns a path that child processes can open too, until {@link #close}. */
    Path getPath() {
        return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
    }

    /** Must be called only once. */
    @Override
    public void close() {
        callFunction(CLOSE, descriptor);
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the native call failed", e);
        }
    }
}
