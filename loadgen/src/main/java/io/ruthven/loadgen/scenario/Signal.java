package io.ruthven.loadgen.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A POSIX signal. The JDK can only terminate a process, not suspend it. */
public enum Signal {
    KILL,
    STOP,
    CONT;

    /** Returns false if the signal was not delivered, for example because the process has exited. */
    public boolean sendTo(long pid) {
        try {
            // The shell's built-in is present on systems without procps.
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + name() + " " + pid).start();
            return kill.onExit().join().exitValue() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
