package io.ruthven.server.process;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import com.sun.jna.ptr.PointerByReference;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.OptionalInt;

/** The calls of Linux that the JDK lacks. The constructor throws {@link LinkageError} if JNA cannot load. */
final class LinuxCalls {
    private static final int SCHED_IDLE = 5;
    private static final int PTHREAD_PROCESS_PRIVATE = 0;
    private static final int O_CLOEXEC = 0x80000;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MAX_CPU_COUNT = 8192;

    private final NativeLibrary process = NativeLibrary.getProcess();

    /** A thread that spins whenever its CPU has nothing else to run. The thread that started it must stop it. */
    final class Spinner {
        private final Memory lock = new Memory(Long.BYTES);
        private final Pointer thread;

        /**
         * The thread's whole body is a wait for a spin lock. It must not be a Java thread: at idle priority, it could take
         * a second to reach a safepoint, at which all others wait.
         */
        private Spinner() throws IOException {
            callFunction("pthread_spin_init", lock, PTHREAD_PROCESS_PRIVATE);
            callFunction("pthread_spin_lock", lock);
            PointerByReference created = new PointerByReference();
            callFunction("pthread_create", created, new Pointer(0), process.getFunction("pthread_spin_lock"), lock);
            thread = created.getValue();
        }

        void stop() throws IOException {
            callFunction("pthread_spin_unlock", lock);
            callFunction("pthread_join", thread, new Pointer(0));
            lock.close();
        }
    }

    void pinThread(int threadId, int cpu) throws IOException {
        setAffinity(threadId, BitSet.valueOf(createCpuMask(cpu)));
    }

    void setAffinity(int threadId, BitSet cpus) throws IOException {
        long[] mask = cpus.toLongArray();
        callFunction("sched_setaffinity", threadId, (long) mask.length * Long.BYTES, mask);
    }

    BitSet getAffinity(int threadId) throws IOException {
        long[] mask = new long[MAX_CPU_COUNT / Long.SIZE];
        callFunction("sched_getaffinity", threadId, (long) mask.length * Long.BYTES, mask);
        return BitSet.valueOf(mask);
    }

    Spinner startSpinner(int cpu) throws IOException {
        Spinner spinner = new Spinner();
        long[] mask = createCpuMask(cpu);
        try {
            callFunction("pthread_setschedparam", spinner.thread, SCHED_IDLE, new int[16]);
            callFunction("pthread_setaffinity_np", spinner.thread, (long) mask.length * Long.BYTES, mask);
        } catch (IOException e) {
            spinner.stop();
            throw e;
        }
        return spinner;
    }

    /** Makes the range resident without changing its contents. Requires Linux 5.14. */
    void populateMemory(long address, long length) throws IOException {
        callFunction("madvise", address, length, MADV_POPULATE_WRITE);
    }

    /** Returns a descriptor that holds an exclusive lock, if nobody has it. Unlike the JDK's, it needs no write access. */
    OptionalInt tryLockFile(Path path) throws IOException {
        int descriptor = process.getFunction("open").invokeInt(new Object[] {path.toString(), O_CLOEXEC});
        if (descriptor < 0) {
            throw new IOException("cannot open " + path + ": errno " + Native.getLastError());
        }
        if (process.getFunction("flock").invokeInt(new Object[] {descriptor, LOCK_EX | LOCK_NB}) == 0) {
            return OptionalInt.of(descriptor);
        }
        unlockFile(descriptor);
        return OptionalInt.empty();
    }

    void unlockFile(int descriptor) throws IOException {
        callFunction("close", descriptor);
    }

    private static long[] createCpuMask(int cpu) {
        long[] mask = new long[cpu / Long.SIZE + 1];
        mask[cpu / Long.SIZE] = 1L << (cpu % Long.SIZE);
        return mask;
    }

    /** A system call returns -1 and sets {@code errno}; a {@code pthread} function returns the error number. */
    private void callFunction(String name, Object... arguments) throws IOException {
        int result = process.getFunction(name).invokeInt(arguments);
        if (result != 0) {
            throw new IOException(name + " failed with errno " + (result < 0 ? Native.getLastError() : result));
        }
    }
}
