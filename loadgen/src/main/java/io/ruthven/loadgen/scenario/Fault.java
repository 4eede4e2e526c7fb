package io.ruthven.loadgen.scenario;

/** A failure of a replica process. */
public enum Fault {
    /** SIGKILL: the kernel closes the replica's connections. */
    KILL,
    /** SIGSTOP: peers and clients see only silence, as after a power loss. */
    PAUSE;

    void injectInto(ProcessHandle process) {
        sendSignal(this == KILL ? Signal.KILL : Signal.STOP, process);
    }

    /** Resumes a paused process. A killed one stays down. */
    void removeFrom(ProcessHandle process) {
        if (this == PAUSE) {
            sendSignal(Signal.CONT, process);
        }
    }

    private static void sendSignal(Signal signal, ProcessHandle process) {
        if (!signal.sendTo(process.pid())) {
            throw new IllegalStateException("cannot send SIG" + signal + " to process " + process.pid());
        }
    }
}
