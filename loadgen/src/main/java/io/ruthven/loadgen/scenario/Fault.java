package io.ruthven.loadgen.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A failure of a replica process. */
public enum Fault {
    /** SIGKILL: the kernel closes the replica's connections. */
    KILL,
    /** SIGSTOP: peers and clients see only silence, as after a power loss. */
    PAUSE;

    void injectInto(ProcessHandle process) {
        sendSignal(this == KILL ? "KILL" : "STOP", process);
    }

    /** Resumes a paused process. A killed one stays down. */
    void removeFrom(ProcessHandle process) {
        if (this == PAUSE) {
            sendSignal("CONT", process);
        }
    }

    private static void sendSignal(String signal, ProcessHandle process) {
        // The shell's built-in is present on systems without procps.
        String command = "kill -" + signal + " " + process.pid();
        try {
            int exitStatus = new ProcessBuilder("sh", "-c", command)
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            if (exitStatus != 0) {
                throw new IOException("'" + command + "' exited with status " + exitStatus);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
