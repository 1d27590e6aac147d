package io.shunt.worker;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;

/**
 * A daemon thread that another thread can suspend and resume, whatever Java code it runs. Only the JVM Tool Interface
 * offers that. The indexes and constants are those of its specification and of JNI's.
 */
@SuppressWarnings("restricted")
public final class SuspendableThread extends Thread {
    private static final int GET_ENV_INDEX = 6;
    private static final int NEW_GLOBAL_REF_INDEX = 21;
    private static final int DELETE_GLOBAL_REF_INDEX = 22;

    private static final int SET_EVENT_NOTIFICATION_MODE_INDEX = 1;
    private static final int SUSPEND_THREAD_INDEX = 4;
    private static final int RESUME_THREAD_INDEX = 5;
    private static final int SET_EVENT_CALLBACKS_INDEX = 121;
    private static final int ADD_CAPABILITIES_INDEX = 141;
    private static final int THREAD_START_CALLBACK_INDEX = 2;

    private static final int JVMTI_VERSION_1_2 = 0x30010200;
    private static final int JVMTI_ENABLE = 1;
    private static final int JVMTI_EVENT_THREAD_START = 52;
    private static final int CAN_SUSPEND = 1 << 20;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final MethodHandle CALL_WITH_POINTER =
            LINKER.downcallHandle(FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle NEW_GLOBAL_REF =
            LINKER.downcallHandle(FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle DELETE_GLOBAL_REF =
            LINKER.downcallHandle(FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private static final MemorySegment JVMTI = createEnvironment();

    private MemorySegment jniEnvironment = MemorySegment.NULL;
    private volatile MemorySegment globalReference = MemorySegment.NULL;

    public SuspendableThread(Runnable task, String name) {
        super(task, name);
        setDaemon(true);
    }

    @Override
    public void run() {
        try {
            TimeSlice.LONG.applyToCurrentThread();
            super.run();
        } finally {
            try {
                if (isSuspendable()) {
                    DELETE_GLOBAL_REF.invokeExact(
                            findFunction(jniEnvironment, DELETE_GLOBAL_REF_INDEX), jniEnvironment, globalReference);
                }
            } catch (Throwable e) {
                getUncaughtExceptionHandler().uncaughtException(this, e);
            }
        }
    }

    /** Returns false if the JVM did not deliver this thread's start event, which sets both native references. */
    private boolean isSuspendable() {
        return globalReference.address() != 0;
    }

    /** The thread must be running its task. Native code continues until it returns to Java. */
    void setSuspended(boolean suspended) {
        if (!isSuspendable()) {
            return;
        }
        try {
            checkResult((int) CALL_WITH_POINTER.invokeExact(
                    findFunction(JVMTI, suspended ? SUSPEND_THREAD_INDEX : RESUME_THREAD_INDEX),
                    JVMTI,
                    globalReference));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot set suspended=" + suspended + " on thread=" + getName(), e);
        }
    }

    /** Runs on each new thread. A local reference that a downcall returned would not outlive that call, but this one does. */
    @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // The JVM calls it.
    private static void onThreadStart(MemorySegment jvmti, MemorySegment jni, MemorySegment localReference) {
        if (currentThread() instanceof SuspendableThread thread) {
            thread.jniEnvironment = jni;
            try {
                thread.globalReference = (MemorySegment)
                        NEW_GLOBAL_REF.invokeExact(findFunction(jni, NEW_GLOBAL_REF_INDEX), jni, localReference);
            } catch (Throwable e) {
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        }
    }

    private static MemorySegment createEnvironment() {
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle callWithPointerAndInt =
                    LINKER.downcallHandle(FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT));
            MemorySegment result = arena.allocate(ADDRESS);
            MemorySegment javaVm = findJavaVm(arena);
            checkResult((int) callWithPointerAndInt.invokeExact(
                    findFunction(javaVm, GET_ENV_INDEX), javaVm, result, JVMTI_VERSION_1_2));
            MemorySegment jvmti = result.get(ADDRESS, 0);
            checkResult((int) CALL_WITH_POINTER.invokeExact(
                    findFunction(jvmti, ADD_CAPABILITIES_INDEX),
                    jvmti,
                    arena.allocateFrom(JAVA_INT, CAN_SUSPEND, 0, 0, 0)));

            FunctionDescriptor callbackType = FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS);
            MethodHandle callback = MethodHandles.lookup()
                    .findStatic(SuspendableThread.class, "onThreadStart", callbackType.toMethodType());
            MemorySegment callbacks = arena.allocate(ADDRESS, THREAD_START_CALLBACK_INDEX + 1);
            callbacks.setAtIndex(
                    ADDRESS, THREAD_START_CALLBACK_INDEX, LINKER.upcallStub(callback, callbackType, Arena.global()));
            checkResult((int) callWithPointerAndInt.invokeExact(
                    findFunction(jvmti, SET_EVENT_CALLBACKS_INDEX), jvmti, callbacks, (int) callbacks.byteSize()));
            checkResult((int) LINKER.downcallHandle(
                            findFunction(jvmti, SET_EVENT_NOTIFICATION_MODE_INDEX),
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS),
                            Linker.Option.firstVariadicArg(4))
                    .invokeExact(jvmti, JVMTI_ENABLE, JVMTI_EVENT_THREAD_START, MemorySegment.NULL));
            return jvmti;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot open the JVM Tool Interface", e);
        }
    }

    private static MemorySegment findJavaVm(Arena arena) throws Throwable {
        Path library = Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
        MemorySegment result = arena.allocate(ADDRESS);
        checkResult((int) LINKER.downcallHandle(
                        SymbolLookup.libraryLookup(library, arena).findOrThrow("JNI_GetCreatedJavaVMs"),
                        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS))
                .invokeExact(result, 1, arena.allocate(JAVA_INT)));
        return result.get(ADDRESS, 0);
    }

    /** {@code environment} points to the pointer to its function table. */
    private static MemorySegment findFunction(MemorySegment environment, int index) {
        return environment
                .reinterpret(ADDRESS.byteSize())
                .get(ADDRESS, 0)
                .reinterpret(ADDRESS.byteSize() * (index + 1))
                .getAtIndex(ADDRESS, index);
    }

    private static void checkResult(int errorCode) {
        if (errorCode != 0) {
            throw new IllegalStateException("the JVM returned error_code=" + errorCode);
        }
    }
}
