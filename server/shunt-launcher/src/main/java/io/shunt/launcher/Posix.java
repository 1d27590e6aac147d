package io.shunt.launcher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** The two system calls that the JDK does not offer. */
final class Posix {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    static final int SIGSTOP = IS_LINUX ? 19 : 17;
    static final int SIGCONT = IS_LINUX ? 18 : 19;

    private static final MethodHandle KILL = link("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private Posix() {}

    static void sendSignal(ProcessHandle process, int signal) {
        invoke(KILL, Math.toIntExact(process.pid()), signal);
    }

    /** Replaces this process with {@code command}, and so returns only by throwing. */
    static void exec(List<String> command) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            invoke(
                    link("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS)),
                    arena.allocateFrom(command.getFirst()),
                    arguments);
        }
        throw new IOException("cannot execute " + command.getFirst());
    }

    private static MethodHandle link(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static void invoke(MethodHandle function, Object first, Object second) {
        try {
            function.invoke(first, second);
        } catch (Throwable e) {
            throw new IllegalStateException("a system call was linked with the wrong types", e);
        }
    }
}
